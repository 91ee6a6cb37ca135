# I19: One authority's list revoked the certificates of another

Found by: a tester of the clients and connectors.

**Showed.** On three real nodes. Two operators' authorities both counted from 1000. One revoked a certificate, and the other's was refused for good. A list with the nodes' numbers ended the cluster.
An authority with a new key under its old name made the files count as broken. A negative serial number stopped a restore.

**Cause.** A revocation was a serial number alone, and an authority was its name. Three parsers read such numbers, each by its own rule.

**Fix.** A certificate is known by the key that signed it and its number (`Issuers`, `Revocation`), in memory, in `revoked.txt`, between nodes and in backups. One parser reads them.
[Stored numbers](../decisions/rights-of-now.md#numbers-without-an-issuer) do not lapse.

**Cost.** `revoked.txt` has version 2, and a backup's list names issuers. A node remembers the issuers of up to 200,000 certificates, at about 100 bytes each.
A certificate that 0.6.0 had wrongly come to refuse stays refused, and needs a successor.

**Test.** `SeveralAuthoritiesTest`, `RevocationTest`.
