# L19e: The repeat of a change of sign was confirmed while a node lacked it

Found by: a tester of the fix of [L19](L19-confirmed-and-not-followed.md).

**Showed.** On real nodes, 6 times of 6. A node was paused just before the change, which got 503. Its repeat got 200 at once. The command line repeats by itself, and so said "1 unchanged".

**Cause.** Nodes were waited for only if the request altered the row. A node that was being removed was never waited for, though it takes targets.

**Fix.** The pool's row keeps the version of that change until every node has been heard to have it. A request that gives the sign or the common address waits for that version. A leaving node counts while it is heard.

**Tests.** `ConfirmedChangeTest.itsRepeatWaits...` and `aNodeThatIsLeaving...`.

**Cost.** One optional field in a pool's row, and one more version after each such change.
