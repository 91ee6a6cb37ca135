# The mark means "on track by the estimate"

**Problem.** On real hardware most soundly delivered targets got an alarm. An `unconfirmed` was marked as no alarm only if predicted bounds lay in the band.
Those bounds allowed for a fault that no sample had shown, for stalls and for each kind's shared error, and were seldom that narrow.
The size of a notice was the distance to those bounds, and so could be several times the target.

**Rule.** Readings alone prove. The estimate alone decides on alarms, taken with and without unexplained silent units (`Verdicts`, `Lapses`).
A size is that estimate, held between the proof's bounds (`Sizes`). The predicted bounds are deleted, with [the sample](proof-by-sample.md) and [the misfit](shared-error.md).

| option | outcome |
| --- | --- |
| Narrower predicted bounds | They were tuned in three rounds, and each narrowing gave false bounds. |
| The estimate, with silent units counted | A trip has no alarm until its holds have ended. |
| The estimate, with and without them | Chosen. A lost link of units whose cloud still speaks gives an alarm too, and must. |

**Result**, with the one judge, on the gate's ten seeds of 800 units. The rule's numbers are a review's, and were not tuned. No run had a silent miss or a false `met`.

| family | false alarms, % | unalarmed misses in ten runs |
| --- | --- | --- |
| all 80 | 10.7 → 1.1 | 3 → 9 in 800 runs |
| `real-calm`, `real-trips`, `real-shards` | now 0.0 | 0 |
| `real-sharp` | 42 → 2.1 | 0 |
| `real-outages` | 39 → 3.2 | 0 |
| `real-tiny-pools` | 69 → 2.1 | 1 |
| `real-failovers` | 67 → 10.9 | 0 |
| `real-late-counters` | 36 → 2.6 | 6 |

Most of what is left through failovers comes from a node that is cut off or has just woken. `tiny-pools` and `all-slow-sharp` had one unalarmed miss each, which were not traced.
With an accuracy of 1% stated, 98% of the delivered targets of `real-calm` were `met`, 84% of `real-trips` and 71% of `real-sharp` (1,500 units, two fresh seeds).

**What the proof kept.** Between two late readings a response still gives the shape, and its error is shared. That was a learned share for each kind.
It is now a quarter for all, and the lab found no false bounds with it on real hardware. After its last reading a unit counts from zero to the furthest that it was told.
It used to count as its prediction less and plus that whole range, which was twice as wide.

**Wrong guesses.**

- The estimate as it was at the time would do for a target's verdict. But units that stop just before a target is due are still in it for a second, so the target seemed
  reached at once, and 31 kW were told when 98 lacked. For its first 1.25 s the counters' hindsight now stands in.
- A target could be judged by its epoch's newest aim. Targets now stay open for 30 s, and the ramp down begins after 10. A step of it would have made a missed target `met`.

**Cost.** A miss that no report shows by the last call is marked as on track, and gets its alarm with its readings. With late counters that is every loss behind a late meter.
`least_kw` and `most_kw` are far apart until readings come.

## Doubt

That rule trusted the estimate to 0.6 bands. After a jump, a small real pool's is several bands off ([N30](../bugs/N30-misses-with-no-alarm.md)). Now it must rule out a miss of 1.5 bands even if it is wrong by all its `Doubt`.
Rules were replayed on the recorded estimates of `real-sharp`. A cell has false alarms in percent, and unalarmed misses.

| rule | 40 units, about 400 misses | 120 units, about 180 | 800 units, 6 |
| --- | --- | --- | --- |
| Within 0.9 bands, as before | 1.5, 44 | 1.7, 13 | 2.7, 0 |
| The counters' hindsight, with no doubt | 1.6, 50 | 1.4, 19 | 1.8, 2 |
| That, with a doubt for units that have not reported since | 3.3, 10 | 2.8, 1 | 2.0, 2 |
| **The estimate, with a doubt for unread moves and disputing counters** | 3.6, 4 | 2.7, 2 | 2.0, 0 |
| A doubt so wide that none is missed | 6.4, 0 | 5.3, 0 | 3.5, 0 |

The aims are 4% and 2%, so the last row lost. Four parts were then added for the misses that were left, in whole runs, where each gain is within the noise:
errors that a maker's units share, half as much doubt again in a planner's first 30 s, the load that is steered blind, and hindsight for lapses. The gate showed that hindsight alarmed at each maker's outage, so it is not asked while silent units run down. All weights were tuned on seeds 1 to 120. [The figures](../../docs/figures.md#alarms) are of others.

Two changes paid for the false alarms. While power moves, counters correct the estimate only beyond half a second of that move: 2.7 to 2.0% with 800 units.
And a counter that is refreshed only now and then is passed over: with late counters, a calm pool of 120 had 10% without that, and about 1% with it.

**Cost.** Small pools get more false alarms under a signal that jumps. So do pools with late counters, through faults: `real-three-failures` went from 2.7 to 6.5% on four seeds. Under 1,000 units, each survey that is judged reads every unit once more.

## Small pools

Traces of the misses that were left showed three gaps in that doubt. Rules were again replayed on recorded estimates. A cell has false alarms in percent, and unalarmed misses of targets.

| rule, each on top of the last | under 40 units, calm signal, 100 seeds | 40 units, sharp, 300 runs | 120 units, sharp, 60 runs |
| --- | --- | --- | --- |
| As above | | 3.2, 6 | 1.8, 1 |
| The unread move includes the commands since a unit's last report | 0.7, 14 | 3.1, 5 | 1.7, 1 |
| Under 30 units the doubt grows as their number falls, up to twice | 2.5, 2 | the same | the same |
| **Under 400 units, all that the counters dispute counts on its own side** | 3.2, 0 | 4.0, 2 | 2.6, 0 |
| That also counts against the estimates of the 1.5 s before | | 4.5, 1 | 3.1, 0 |
| And a fifth more doubt, and less of the forecast | | 6.2, 0 | 4.1, 0 |

The aim is 4%, so the last two lost. The chosen rule also asks whether power is outside the corridor. Shards do not pass that sum on.

In whole runs, pools of under 40 units went from 17 unalarmed among 787 misses to 1 among 381, and from 0.6 to 2.9% of false alarms. Those are the seeds that it was tuned on.
**On 150 fresh seeds of 40 units it showed no gain:** 8 of 609 plain misses had no alarm, where the code before it, with its own steering, had 2 of 644. In most of the eight the estimate was sure for a moment, and counters refuted it a second later. The fifth row is for those.
