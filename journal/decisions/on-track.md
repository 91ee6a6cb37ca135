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

**Very small pools.** With a dozen units, one that the estimate has wrong is many bands. So under 40 units the estimate must also rule out a miss of 1.5 bands with its own doubt (`OwnDoubt`):
half of each unit's way from its last reading to its setpoint, and all that an unheard one was told, added as squares. In `real-tiny-pools` that left 1 unalarmed miss of 12, and took false alarms from 0.1 to 2.1%.

**What the proof kept.** Between two late readings a response still gives the shape, and its error is shared. That was a learned share for each kind.
It is now a quarter for all, and the lab found no false bounds with it on real hardware. After its last reading a unit counts from zero to the furthest that it was told.
It used to count as its prediction less and plus that whole range, which was twice as wide.

**Wrong guesses.**

- The estimate as it was at the time would do for a target's verdict. But units that stop just before a target is due are still in it for a second, so the target seemed
  reached at once, and 31 kW were told when 98 lacked. For its first 1.25 s the counters' hindsight now stands in.
- A target could be judged by its epoch's newest aim. Targets now stay open for 30 s, and the ramp down begins after 10. A step of it would have made a missed target `met`.

**Cost.** A miss that no report shows by the last call is marked as on track, and gets its alarm with its readings. With late counters that is every loss behind a late meter.
`least_kw` and `most_kw` are far apart until readings come. While failed units are retested, `kw` can be a third too low: the least share of a lasting lack that was told fell from 96 to 67% over ten seeds.
