# S30: Both agents obeyed a revoked node

Found by: a tester of the clients, on real processes.

**Showed.** A node was revoked, and two units were given the list. 70 s later that node still had each give 3 kW.

**Cause.** `tidewell sunspec` checked the list only in a handshake, and kept its open links. The example agent never read it.

**Fix.** The example checks the list. Both end all their links when they get a new one, and dial again. The example does so for a new `ca.pem` too, since it kept trusting an authority that was removed. Half-copied files no longer end it.

**Cost.** A new list takes a unit's links down for about a second. The example needs the list of its nodes' authority in `crl.pem`, if it has that file.

**Test.** `RenewedCertificateTest.theExampleLeavesANodeThatIsRevoked` and `asSunSpecDoes`.

## Three holes in that fix

Found by: two testers of the fix, on real processes. The tests are in the same class.

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `tidewell sunspec` gave 3 kW for a node whose authority had left its `ca.pem` 30 s before. | It compared only the count of revocations. | It compares the authorities too. | `sunSpecLeavesANodeWhoseAuthorityIsTakenOut` |
| The example obeyed a revoked node while its own certificate and key did not match. | It ended its links only once all four files could be read. | It checks `ca.pem` and `crl.pem`, each by itself. | `theExampleLeavesARevokedNodeWhileItsOwnKeyIsHalfCopied` |
| A list came while the example dialled a paused node. Two links then pushed each other out for good, and 16 of 24 targets were met. The first fix caused this. | Paho forgets a `disconnect()` that comes during a handshake. | An ended link hangs up when it is answered. So does one to a node that is no longer wanted, which had the same fault. | `aNewListAlsoEndsALinkThatTheExampleIsStillDialling` |

**Cost.** A new `ca.pem` takes the links of `tidewell sunspec` down too. If the example gets a list while another of its files is wrong, it has no link until that is mended. An ended dial can still push the new link out once.
