# I47: An authority with a name like the cluster's own could make any identity

Found by: a tester of the fixes of identities, on real processes.

**Showed.** A maker's authority in `ca.pem`, which no table named, made an admin, an operator and a node. In 0.6.0 every such authority could.

**Cause.** While the cluster's authority is replaced, a node must trust both. It knew the other only by the form of its name, and even its own only by name. So any authority that somebody else had made with `tidewell pki` passed too.

**Fix.** The cluster's authorities are known by key: the one that signed the node's certificate, and those in `cluster-ca.pem`. A running node takes no new certificate that would part it from its peers. See [the decision](../decisions/rights-of-now.md#the-clusters-next-authority).

**Bugs of this fix**, found by a tester of it. A next authority that a table had once named stayed confined, and parted the cluster: `cluster-ca.pem` now overrules that.
And a cluster of 0.6.0 that was between two authorities stopped at the upgrade, with no word of the file. The status and the refusals now name it.

**Cost.** Replacing the authority takes one more file, which a cluster that is between two needs before it upgrades. A node that is restarted with its new certificate and without that file refuses its old peers.

**Test.** `SeveralAuthoritiesTest`: `anAuthorityIsNotTheClustersJustByItsName` and the three after it.
