# I14: A setpoint could be refused, and then take effect

Found by: a tester of the fix of [N10k](N10k-short-of-the-release-before.md), by reading.

**Showed.** In a test only. With far replicas, or in an upgrade, a setpoint that waits behind a newer HTTP target was refused as a conflict.
The station takes a conflict for proof that the seq is spent, and may then confirm negatively. If the newer target is refused too, an earlier copy of the setpoint can still be accepted.

**Fix.** The coordinator refuses such a setpoint as unavailable. The station then asks again with the same seq, until it is accepted, truly in conflict, or too old.

**Test.** `OvertakenTargetTest.aSetpointGetsNoConflictWhileItsSeqIsFree`.

**Cost.** One more try, after 50 ms.
