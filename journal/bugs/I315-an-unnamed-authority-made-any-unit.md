# I315: An authority that no table named could make any unit or maker

Found by: it was a known limit (Q50), which the sweep of 0.8.0 listed as a bug.

**Showed.** A grid operator's authority, or the root above it, could issue `CN=acme,O=maker` and speak for all that maker's units, for as long as no row named it. A root never has a row.

**Cause.** That was the only way to let in a maker's authority for its devices without a row for each.

**Fix.** An added authority grants only what rows give. A row with the subject `*` gives the role `unit` or `maker` to the names that it allows. This replaces the choice in [rights of now](../decisions/rights-of-now.md#an-authority-that-the-table-does-not-name).
What nodes remember of named authorities now only tells that a table was lost.

**Test.** `SeveralAuthoritiesTest.aTableThatIsCutOrLostGivesItsAuthorityNoRole`, `aRowForAnySubjectAllowsOnlyItsRoleAndItsNames` and `noOtherRoleMayHaveAnySubject`.

**Cost.** A cluster with a maker's authority needs one row, or its units are refused after the upgrade. Behind a bridge, any device can still publish as any of its maker's units.
