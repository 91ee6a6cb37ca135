# N86: A target that was held up on its way was falsely `met` (partly open)

Found by: the node world, seed 520207.

**Showed.** A target was dated 3 s late. Power reached it after its true deadline, and it was `met`.

**Cause.** The operator's beat showed that it might be so much older. That brought its last call forward, but not the end of its proof.

**Fix.** Where that doubt is over a period or half the deadline, as after skipped `seq`s or an outage, the proof must end as much sooner. Otherwise the target gets a marked notice, and then `unproved`.

**Cost.** If an operator sends nothing for a while and the coordinator changes, its next target is `unproved`.

**Left.** A smaller doubt is not counted, since any target that is sent by hand has one, and would often lose its `met`. Seed 520207 itself still fails with this fix. `evenForLessThanAPeriod` is expected to fail.

**Test.** `MetOnlyInTimeTest.notIfItWasHeldUpOnItsWayToTheFirstNode`.
