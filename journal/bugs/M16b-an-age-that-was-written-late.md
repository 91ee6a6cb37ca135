# M16b: The audit held its own delay against a target's date

Found by: the audit, seed 8704.

**Showed.** `requested_up_kwh` seemed 1.05% low. One target of five times the sold power was recorded as due 0.43 s later than the audit meant it, which is all of that error.

**Cause.** The audit works out `age_ms`, and then writes it. No node can see the time between, and the audit did not measure it. All nodes had just restarted, and the audit's own process was held up:
the six longest gaps between its samples, of 1.4 to 2.5 s where 0.1 s is usual, lie within 10 s of that target. Another thread can also take the connection that was opened for it, which adds a handshake.

This is the likely cause, and that history cannot prove it. A node too hands an age on between two readings of its clock, but with no wait between them.

**Fix.** Each attempt records that time, and a statement may count its target from as much later, by attempts that were not refused and only up to the first acceptance. The limit is as it was. If such a breach comes again, it is the node's.

**Test.** `audit/checks/test_statements.py`.

**Cost.** None.
