# X305: A restored pool knows no timer that was first stated after its backup (open)

Found by: the sweep of 0.8.0.

**Shows.** After a restore, the load of a dead agent is delivered twice if its `revert_ms` was not enrolled, and was first stated after the backup. A pool then gave 230 kW for 200, with verdicts of `met`.

**Cause.** Only the lost log knew that time, and an unheard unit with no time counts as having no load. To mend it, a restored pool would have to presume a load for every unit that it has not heard.

**Not mended yet.** No fix was tried.

**Test.** `LoadOfALostLogTest.soDoesATimeThatWasFirstStatedAfterTheBackup`, marked.
