# I120: The certificates of a revoked authority still steered

**Showed.** `ca.pem` had an operator's root and its issuing authority, and the root's list revoked the second as compromised. Its targets were accepted, also after a restart, with no finding. So were those of an expired authority. `openssl verify -crl_check_all` refuses both, and also an expired root and one that its own list names. It accepts a renewed authority beside its expired certificate.

**Cause.** Every certificate in `ca.pem` was a trust anchor, and only the client's own was checked.

**Rule.** A certificate holds only while every authority above it in `ca.pem` does (`Chains`). Of several certificates for one key and name, one that holds is enough, since a renewal leaves the old one in many files. The status names an authority that has ended, or will within 30 days.

**Cost.** A walk over `ca.pem` for each request and handshake, with no signature: those are remembered. An authority that had expired unnoticed now locks its holders out. An authority's start date is not checked, so that a node with a wrong clock can still start.

**Test.** `OperatorsAuthorityTest`.
