# I17: Renewing a unit's certificate took its agent off until a restart

Found by: a tester of the connectors.

**Showed.** With both real agents. After the documented renewal and revocation they ran on, and no node let them in.

**Cause.** Each read its folder once.

**Fix.** `tidewell sunspec` looks at its folder once a second, as a node does. The example reads it again whenever it loses a connection.

**Test.** `RenewedCertificateTest`.

**Cost.** One thread in `tidewell sunspec`.
