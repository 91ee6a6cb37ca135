# K314: A split under slow units' load strays by 41%

**Found.** The sweep of 0.8.0.

**Showed.** Slow units with a delay of 30 s carried a schedule of 150 kW, and the pool was split in two. It gave 115 to 213 kW, and was over 20 kW off for 33 s.

**Cause.** The lab shows it unit by unit. A handover lets the holds of all its slow units end at once. The guess of their power then falls as a ramp over the whole landing time, while these batteries all follow at its end. Quick units fill a gap that is not there yet.
The parent also moves load onto slow units that it is about to hand over, here from 83 to 113 kW. The first guess, that `ShardAllocator` is told only of quick units, is not needed to explain it.

A second trace shows that the handover is not the only step that errs. As the heir's share grows, the parent's quick units charge with up to 90 kW against slow load that has yet to come off, and power falls to 108 kW.
Both logs then move slow load at once, since a schedule stands alone, and each move errs by its guess. So a rule for the released load alone would not pass the test: the split has to wait for a paced unloading, and no log may load slow units until it is over.

**Open.** Two ways were weighed, and neither was built.

| way | why not |
| --- | --- |
| Take the slow load off at its usual pace first, and let the split wait. | That pace is 0.7 bands for each landing time. For this schedule the split would wait for half an hour at the least. |
| Count a released load in full until it has surely landed. | It ends the excess. But a fleet whose delays are spread evenly would then lack up to all of that load, where the ramp is right. |

**Test.** `SplitUnderSlowLoadTest`, which is marked.
