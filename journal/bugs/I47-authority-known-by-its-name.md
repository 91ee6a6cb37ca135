# I47: An authority with a name like the cluster's own can make any identity (open)

Found by: a tester of the fixes of identities, on real processes.

**Showed.** A maker's authority in `ca.pem`, which no table named, made an admin, an operator and a node. In 0.6.0 every such authority could.

**Cause.** While the cluster's authority is replaced, a node must trust both. It knows the other only by the form of its name, `Tidewell authority` and 16 hex digits.

**Not yet tried.** Have the old authority sign its successor.

**Test.** `SeveralAuthoritiesTest.anAuthorityIsNotTheClustersJustByItsName`.
