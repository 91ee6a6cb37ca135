# I47: An authority with a name like the cluster's own could make any identity

Found by: a tester of the fixes of identities, on real processes.

**Showed.** A maker's authority in `ca.pem`, which no table named, made an admin, an operator and a node. In 0.6.0 every such authority could.

**Cause.** While the cluster's authority is replaced, a node must trust both. It knew the other only by the form of its name, and even its own only by name. So any authority that somebody else had made with `tidewell pki` passed too.

**Fix.** The cluster's authorities are known by key: the one that signed the node's certificate, and those in `cluster-ca.pem`. A running node takes no new certificate that would part it from its peers. See [the decision](../decisions/rights-of-now.md#the-clusters-next-authority).

**Cost.** Replacing the authority takes one more file. A node that is restarted with its new certificate and without that file refuses its old peers.

**Test.** `SeveralAuthoritiesTest`: `anAuthorityIsNotTheClustersJustByItsName` and the two after it.
