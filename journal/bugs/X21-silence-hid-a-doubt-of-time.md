# X21: The series had targets at a wrong time, and did not say so

Found by: node seed 74, once the checkers judged runs in which a node starts beside a wrong clock.

**Showed.** Two targets stood 5 s too early, with the quality `silent`.

**Cause.** After a blackout two nodes of three started, one with its clock 4.97 s behind. Nothing tells which of two clocks is right, so the revisions were marked `time_in_doubt`, as [documented](../../docs/concepts/settlement.md#time).
The series showed that mark only beside a live delivery. `silent` and `unknown` hid it, in a second and in a step.

**Fix.** A second is `time_in_doubt` if a disputed clock dated its target or its live figures. So is a step with such a second. Older exports are worked out as they were.

`SeriesChecker` also asked for true time in marked rows, which is not promised. A marked row may now have a target that stood at its time less the exact step of a clock that had been set wrong.
Any other row is held to true time. With this change alone the seed still fails.

**Test.** `SeriesTest.aTargetThatADisputedClockDatedIsMarkedThoughNoUnitWasHeard`.

**Cost.** In a marked second only the empty cells show silence. Pages that are already sealed keep their quality.

A target that was filled into a sealed page's gap had no mark either. It now has (`soIsOneThatIsFilledIntoASealedPage`).

The other tables [have the mark too](M140-rows-with-no-mark-of-time.md).
