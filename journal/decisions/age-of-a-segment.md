# The age of a segment

A link has only the times of revisions, so a segment of changes alone looked as old as the pool's last work ([R31](../bugs/R31-retention-took-a-fresh-change.md)).

| option | outcome |
| --- | --- |
| Put the time of the cut in the link | Every checker of proofs would have to change. Segments that are sealed already would still be deleted early. |
| Put it in the contents | The same for sealed segments. And a stop's segment would still go while the stop stands. |
| **Age it by the first segment that ends later** | Chosen. A segment's changes were logged before the next revision, and its last target, order and settings stand until then. It needs no new format, and holds for the segments of every release. |

Readers use the same stretch: all that stood at a time is in the segments from the last revision before it to the first after it.
