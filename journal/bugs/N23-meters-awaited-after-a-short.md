# N23: Meters were awaited for a target that no fleet could meet

Found by: a tester of the fix of [N11c](N11c-size-at-full-power.md).

**Showed.** On real nodes. A target beyond all ratings was `short` at 0.1 s. At 3.5 s came an `unconfirmed` of 1,856 kW marked `awaiting_meters`, which says that readings are expected to prove the target.

**Cause.** Until a target's deadline the corridor reaches back to the one before. Late meters were expected to prove that corridor, and the notice named the target.

**Fix.** While the target in force is beyond all units, a doubt is not marked.

**Test.** `VerdictsTest.noMetersAreAwaitedForATargetBeyondAllUnits`.

**Not a fault.** With prompt meters the next `short` comes almost two deadlines after such an early one. The target is not kept only from its deadline on, and is told again within a deadline of that.

**Cost.** Such a doubt is now an alarm, beside the one that stands.
