# L27: With a pool named `catalog`, a failover hung

Found by: a tester of the log.

**Showed.** When the node that led both was paused, the pool or the catalog elected nobody.

**Cause.** Beats know a group by a digest of its name, lineage and term. The catalog's group has that name too, so one tie replaced the other, whose replica was never woken.

**Fix.** The kind of group is in the digest. To refuse the name would have left out pools that exist.

**Test.** `PoolNamedCatalogTest`.

**Cost.** The catalog's beats differ from those of 0.6.0.
