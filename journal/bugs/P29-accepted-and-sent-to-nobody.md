# P29: Starved nodes accepted targets, and sent them to nobody

Found by: a tester of power.

**Showed.** In three drills under overload, 60 to 95% of the revisions reached no unit. The planner was told that they had been sent.

**Causes.** A command must leave within 850 ms of a proof of the majority. A starved commit takes longer, and so do the echoes. The fence window of 1.5 s had often closed as well.
A node whose ticks had stood still also accepted a target with no setpoints at all.

**Fix.** A starved holder whose proof is too old asks the log for a fresh one, and sends within 850 ms of having asked. The window is 3 s while nodes shed revisions.
A node that is too far behind to plan refuses the target. The planner is told when the only holder that could have sent a revision did not, and it repeats each cut of a load until a report confirms it.

**Not taken.** Letting a starved node send for 2.85 s after its last proof gained as much, but made promise 5 weaker.

**A mistake on the way.** At first the planner asked for that window. Statements would have dated those commands 1.5 s late, as they do when links are slow. It is now logged as the commit's allowance.

**Cost.** A failover of a starved pool waits 3 s for the fence, and not 1.5. A fresh proof is one more round trip.

**Tests.** `aSlowCommitIsSentOnlyOnAFreshProofOfTheMajority` and `noTargetIsTakenOnAStalePicture` in `SheddingTest`.
