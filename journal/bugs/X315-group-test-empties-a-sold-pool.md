# X315: A group's test can empty a pool that is sold (open)

Found by: the sweep of 0.8.0.

**Shows.** A prequalification test of a group begins with no warning even if the rest of the pool cannot deliver its award. The status then speaks of silent or empty units, and does not name the test.

**Cause.** `PrequalificationEditor.begun` calls `requireNothingSold` only for a test with no group.

**Not mended yet.** No fix was tried.

**Test.** `PrequalificationDeskTest.aGroupThatHasEveryActiveUnitIsRefusedUnderAnAwardToo`, marked.
