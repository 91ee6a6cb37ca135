# The age of a segment

A link has only the times of revisions, so a segment of changes alone looked as old as the pool's last work ([R31](../bugs/R31-retention-took-a-fresh-change.md)).

| option | outcome |
| --- | --- |
| Put the time of the cut in the link | Every checker of proofs would have to change. Segments that are sealed already would still be deleted early. |
| Put it in the contents | The same for sealed segments. And a stop's segment would still go while the stop stands. |
| **Age it by the first segment that ends later** | Chosen. A segment's changes were logged before the next revision, and its last target, order and settings stand until then. It needs no new format, and holds for the segments of every release. |

Readers use the same stretch: all that stood at a time is in the segments from the last revision before it to the first after it.

## Why no reader needs the time of a cut

| a reader asks | what answers it | what the time of a cut would give |
| --- | --- | --- |
| May this segment go? | The next revision's time, which is never before anything in it ended. | Too early an answer: a stop stands long after its cut. |
| When was this change made? | Its own time, as its pool's log took it. | Only a bound on that. |
| Which target, order and ramp stood then? | The last revision before that time. | The same. |
| What was traded for then? | The steps carry their own times, and a load never changes the past. So all settings since that revision [join into one schedule](../bugs/M36-the-schedule-of-a-rest.md). | Less: a trade can be loaded and forgotten between two cuts. |

What it would add is how long a stop or a rest has lasted that is not over yet. Until the next revision, `stopped_s` is empty and no schedule is stated for that time. The day then gets a correction.

`WeeksTest` holds this against an account of its own, through rests, stops, outages, retention and restores.
