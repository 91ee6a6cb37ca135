# R67: A new test dropped one that had not been judged (fixed)

Found by: a tester of the desk's tools, on real processes.

**Showed.** A test's command was ended, and the test ran to its end. Another group was then tested. The first command began its test anew, and nothing could judge the old one.

**Cause.** Any test that was over could be replaced.

**Fix.** A new one is refused until the last is judged, stopped or forgotten.

**Test.** `PrequalificationDeskTest.aPoolHasOneTestWhichCanBeTakenUpUntilItIsForgotten`.
