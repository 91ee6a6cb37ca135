# Old targets on starved nodes

**Problem.** Overloaded pools overshot by 28 to 129%, and nobody knew why. In a drill of `overload-small-pools` the worst came 4 to 6 s after the processor was cut, as the last commands ran out.
The lab then separated the causes. Its nodes' routine work waits 100 ms, and from 44 s on targets are lost: unread, or refused at the door.

| worst overshoot of 30 real pools of 200 units, % (pools over 3%) | unread | refused | stray power if the operator stops, % |
| --- | --- | --- | --- |
| Before | 123 (14) | 33 (5) | 3.0 |
| No command once the next target is due, and all holds end 3 s after that | 56 (4) | 56 (4) | **22** |
| The same, but holds count from the due time (long ticks) | 6.8 (2) | | 1.2 |
| **And 300 ms less** | **3.4 (1)** | **3.4 (1)** | |
| That, with [one bucket](one-bucket.md) and its long ticks | 2.0 (0) | 2.0 (0) | 2.5 |

Killing all three nodes gave 1.4%. So there were two causes. A node that had not read the next target took the operator for silent, and kept the last for 10 s. And the last stage's longer holds began at each late revision.

**The rule** is in `Replacement`. A starved replica whose target came on the beat takes it for replaced when the next is due. It then commands nothing, and holds run out.
A holder that knows of a newer target sends none of the old one's commands. That was not measured alone.

**What failed.** Ending all holds together undid the planner's work of letting opposed loads run out in step. It does no harm once a starved pool [keeps no such loads](harmless-as-the-last.md).
One revision for every target overshot by 120% on a sharp signal, and by 66% in a drill: a plan may ask for twice the target, counting on the next.
So the second is left out only while setpoints are within two bands of the target, and no jump is recent. That halves revisions on a smooth signal, for 99.6% delivered against 100.

**Costs.** An operator who really skips a beat loses power from a starved pool, with a warning. On a sharp signal (20 seeds) a crowded pool of three buckets delivers 85% against 89%, and strays by 3.3% against 2.3%. With one bucket that is 90% and 4.3%.
Holds that were given before a node knew of its strain are not shortened.

**Real processes did not bear the lab out.** In one drill each of `overload-small-pools`, on a busy machine, 22 pools overshot by over 3% against 31 before. But the worst was 51% against 43, stray power 9.3% against 2.3, and only 5% of targets were accepted either way.
The overshoot that is left comes 4 to 6 s after the cut, and again on recovery. Retries had opened about 400 threads, and compilers took a quarter of a starved node's time.
