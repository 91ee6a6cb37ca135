# P90: Pools that were served waited behind those set aside

Found by: the script `overload_unasked_power`, which could not judge in two runs of five, since under 15% of the asked power came.

**Showed.** After its first cut a node served 18% of the power. It then cut again and again, down to 5%, and followers stayed seconds behind for half a minute.

**Cause.** All that sets a pool aside went through the queues that it was to relieve.

- The door closed only after the coordinator's tick, its summary and the follower's tick, each of them seconds late.
- The coordinator's word held for 3.5 s. When the next was later than that, the follower took reports and retries again, which made it later still.
- The work from before a cut was given 2 s to drain, and then counted as a reason for the next cut.
- The loops of pools that were set aside kept their place in line, and the ticks of served pools waited behind theirs.

**Fix.** The door closes with the cut. The word holds for 15 s on a follower that has no room for the pool itself. A cut gets as long to drain as the work was late.
All work of a pool that is set aside is routine, and the ticks of the others are not. The node world models that too.

**Wrong guesses.** Cheaper refusals were expected to matter most. The profile of a starved node is flat: HTTP takes a fifth, and the compiler a quarter.
The first version let the prompt ticks of served pools count in the node's strain. Two seeds of `OverloadedNodesTest` showed a starved node that then shed too little.

**Cost.** An order for a pool that is set aside may wait three times as long as a served pool's work before the node cuts again.

**A check that was wrong.** Fresh seed 1000500172 broke `SHEDS`: a node had been drained of all replicas, and a new one's first tick was still waiting. The check already passed over nodes with no replica, but looked only after its time to notice. That time now begins again for them.

**Left.** The first 12 s of a sudden overload still bring little.

**Tests.** `PoolTriageTest`: `theDoorClosesWithTheCutAndNotWithEachReplicasNextTick`, `theWorkFromBeforeACutCausesNoSecondOne`, `aStarvedFollowerKeepsAPoolAsideWhileItsCoordinatorsNextWordIsLate` and `theTicksOfServedPoolsGoBeforeAllWorkOfThoseSetAside`.
