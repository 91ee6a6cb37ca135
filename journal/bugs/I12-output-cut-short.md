# I12: A listing that a full disk cut short exited with 0

Found by: a tester of the clients and connectors.

**Showed.** `tidewell units list > fleet.csv` left 176 of 500 units, and said nothing. So did every command that prints text.

**Cause.** Java's printing streams keep their errors until they are asked.

**Fix.** The command asks as it ends, says so and exits with 2. A pipe whose reader has had enough is still no error.

**Test.** `QueryOutputTest.soItIsForACommandThatPrintsText`.

**Cost.** None.
