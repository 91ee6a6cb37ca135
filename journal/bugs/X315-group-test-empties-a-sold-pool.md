# X315: A group's test can empty a pool that is sold

Found by: the sweep of 0.8.0.

**Shows.** A prequalification test of a group begins with no warning even if the rest of the pool cannot deliver its award. The status then speaks of silent or empty units, and does not name the test.

**Cause.** `PrequalificationEditor.begun` calls `requireNothingSold` only for a test with no group.

**Fix.** One rule serves a test's start and a change of the schedule during it: the units outside the test must be rated for the award and the energy schedule of that time. A test of all units is the case in which none is outside. It goes by ratings, since the catalog does not know what a pool covers.

**Test.** `PrequalificationDeskTest.aGroupThatHasEveryActiveUnitIsRefusedUnderAnAwardToo`.
