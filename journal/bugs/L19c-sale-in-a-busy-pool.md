# L19c: A sale was refused while units were enrolled one by one

Found by: a tester of the fix of [L19](L19-confirmed-and-not-followed.md).

**Showed.** On three sound nodes, at 55 enrolments a second in the same pool: 20 of 20 sales got 503.

**Cause.** The leader took no report from a node that had not seen the pool's newest row, and each enrolment makes a new one. So it heard no coordinator, and no log that had the change.

**Fix.** Both questions take any fresh report. The version that a log has applied needs no other date.

**Test.** `ConfirmedChangeTest.aSaleIsConfirmedWhile...`.

**Cost.** None.
