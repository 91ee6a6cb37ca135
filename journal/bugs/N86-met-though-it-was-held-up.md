# N86: A target that was held up on its way was falsely `met`

Found by: the node world, seed 520207.

**Showed.** A target was dated 3 s late. Power reached it after its true deadline, and it was `met`.

**Cause.** The operator's beat showed that it might be so much older. That brought its last call forward, but not the end of its proof.

**Fix.** The proof must end sooner by all of that doubt. Otherwise the target gets a marked notice, and then `unproved`.
If it still stands then, and readings have the pool on it, `restored` follows. Without that the market's check found a sound pool whose last word was a doubt, which late meters could cause before too.
The check's excuse for such targets is gone.

**A first fix fell short.** It counted only a doubt of over a period, to spare targets that are sent by hand. But a target that is sent 1.9 s off the beat and one that was held up for 1.9 s look the same.

**Nor was the second whole.** A tester of it stalled the operator's route for 3.7 s, so that two targets came together. The first was doubted by only 1.9 s, and the second not at all.
Targets that come within half a period now count as making up for the gap before them, and each is dated back from the next (`norIfTwoWereHeldUpTogether`).

**Cost.** A target that comes off the pool's beat has up to half of its deadline less for its proof. So an operator who keeps no beat gets `unproved` for many that were reached. That is no alarm.
So does the next target of one that sends nothing for a while as the coordinator changes.

**Not seen.** A hold-up of whole periods with no target just behind it, or of a pool's very first one. So the `met` of a target that had none a period before it says `time_unconfirmed` (`aMetSaysIfNoTargetCameAPeriodBeforeIt`). That goes by the beat and not by whether `age_ms` was given, since an age is stated before the wait that it cannot know of.

**Tests.** `MetOnlyInTimeTest.notIfItWasHeldUpOnItsWayToTheFirstNode` and `evenForLessThanAPeriod`. Seed 520207 had taken another course before the second fix, and passes with or without it.

**A second bug.** The fix for a bunch divided by the pool's period, which a replica that catches up has not applied yet as entries reach its log. The audit saw a replica fail by that once, and start afresh (run 15011). It now goes by the usual period until then, as it did for the deadline (`MetOnlyInTimeTest.aNewReplicaGetsSuchABunchBeforeItHasAppliedThePoolsSettings`).
