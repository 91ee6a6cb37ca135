# N22: A refused target cancelled the accepted one before it

Found by: a tester of the core.

**Showed.** On real nodes, with no fault. Two targets waited together. The first was recorded as overtaken, and the second was refused as too old. The pool followed neither, fell to zero, and its notices had the sign of the target before.

**Cause.** A target counted as overtaken by any that waited, and nothing ever took that back.

**Fix.** One that is already too old overtakes nothing. If the newer one is still not accepted, as after a change of coordinator, the overtaken one is carried on a second later as the next epoch.

**Test.** `OvertakenTargetTest.oneThatIsTooOldOvertakesNothing` and `itIsTakenUpIfTheNewerOneIsRefusedAfterAll`.

**Rejected.** Refusing every overtaken target: it would leave the record, where the released manual promises it.

**Cost.** In the second case a target that was answered as `outdated` is followed after all.
