# S30: Both agents obeyed a revoked node

Found by: a tester of the clients, on real processes.

**Showed.** A node was revoked, and two units were given the list. 70 s later that node still had each give 3 kW.

**Cause.** `tidewell sunspec` checked the list only in a handshake, and kept its open links. The example agent never read it.

**Fix.** The example checks the list. Both end all their links when they get a new one, and dial again. The example does so for a new `ca.pem` too, since it kept trusting an authority that was removed. Half-copied files no longer end it.

**Cost.** A new list takes a unit's links down for about a second. The example needs the list of its nodes' authority in `crl.pem`, if it has that file.

**Test.** `RenewedCertificateTest.theExampleLeavesANodeThatIsRevoked` and `asSunSpecDoes`.
