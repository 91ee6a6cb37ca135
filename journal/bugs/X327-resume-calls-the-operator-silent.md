# X327: A resume calls a sending operator silent (open)

Found by: the sweep of 0.8.0.

**Shows.** After `pools resume`, the status says that the operator has fallen silent until its next target comes, though it has been sending all along.

**Cause.** The pool has no target in force from the resume on, and the targets that it refused during the order do not count as signs of the operator.

**Not mended yet.** No fix was tried.

**Test.** `ControlRoomOrdersTest.aResumeDoesNotCallAnOperatorSilentThatIsSending`, marked.
