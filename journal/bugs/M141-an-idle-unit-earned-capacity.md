# M141: A battery that never moved earned a full capacity share

Found by: a trial as a user.

**Showed.** Six units of 36 ignored every command, and each got a `capacity_share` of 0.0278.

**Cause.** Availability was a unit's own word alone.

**Fix.** The minutes in which [its records show it failing](../decisions/capacity-share.md) earn nothing. In that trial they now get 0, and the others 0.0333.

**Cost.** Sound units lost at most 0.04% of a pool's availability.

**Test.** `CapacityShareTest`, and `StatementTest.aUnitThatNeverFollowsEarnsNoCapacityShareOnceAnIssueOf070IsCorrected`.
