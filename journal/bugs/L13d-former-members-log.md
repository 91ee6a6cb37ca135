# L13d: A former member's log broke the rebuilt catalog

Found by: a developer, while fixing or checking related bugs.

**Showed.** In virtual time. A node lost its seat in the catalog, the members lost their disks, and the catalog was rebuilt. When the node got a seat again, the leader failed an assertion of MicroRaft.

**Cause.** A node kept its log of the catalog after its seat was gone. The rebuilt log uses the same terms and indexes, so Raft took the two for one.

**Fix.** A node deletes that log once the leader has confirmed that it has no seat. A rebuild waits for every node, so none misses that.

**Test.** `CatalogRebuildTest.aFormerMemberBringsNoLog...`.

**Cost.** A node that is seated again fetches the whole catalog.
