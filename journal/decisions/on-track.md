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

**What the proof kept.** Between two late readings a response still gives the shape, and its error is shared. That was a learned share for each kind.
It is now a quarter for all, and the lab found no false bounds with it. After its last reading a unit counts from zero to the furthest that it was told.
It used to count as its prediction less and plus that whole range, which was twice as wide.

**Wrong guesses.**

- The estimate as it was at the time would do for a target's verdict. But units that stop just before a target is due are still in it for a second, so the target seemed
  reached at once, and 31 kW were told when 98 lacked. For its first 1.25 s the counters' hindsight now stands in.
- A target could be judged by its epoch's newest aim. Targets now stay open for 30 s, and the ramp down begins after 10. A step of it would have made a missed target `met`.

**Cost.** A miss that no report shows by the last call is marked as on track, and gets its alarm with its readings. With late counters that is every loss behind a late meter.
`least_kw` and `most_kw` are far apart until readings come.
