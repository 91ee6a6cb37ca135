# I21: A mistake in one TLS file switched off revocation

Found by: a tester of the clients and connectors, who also read that a lost table counts as a good one.

**Showed.** On three real nodes. One had `veiwer` in `identities.csv`, and accepted a revoked operator's target.
And with a table that was lost or cut after its header, an operator's authority could make an admin.

**Cause.** The folder was taken up whole or not at all, and revocations from peers came only with it. The table was the only thing that restrained an authority.

**Fix.** Each file counts by itself (`FolderReading`), and revocations always. An authority that a table has named stays confined to its rows, which nodes store and tell each other.
One that none has named makes only units and makers, unless it is the cluster's. See [the decision](../decisions/rights-of-now.md).

**Cost.** Another authority's operators, viewers and admins need rows, and it makes no node. A `ca.pem` that has lost an operator's authority locks that operator out, where the table's complaint had kept the old file in use.

**Test.** `SeveralAuthoritiesTest`, `ChangedRightsTest`.
