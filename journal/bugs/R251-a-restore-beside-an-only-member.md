# R251: A restore onto two nodes never ended

Found by: fresh seed 9230068 of the nodes in markets, on f703f631. One of three nodes stood still as the restore enlisted them, which left the catalog with one member.

**Showed.** Every run of `restore` ended with "the change is stored, but pools [p0] may not have it yet".

**Cause.** While the catalog has one member, [a change waits for its pool's log](L150-a-catalog-on-one-disk-of-two.md). A log that is being restored takes no change until it has its record, and the record is sent only once that change is confirmed.

**Fix.** Such a log is not waited for. The other nodes' copies still are, and the backup has the change too.

**Test.** `SavedFleetTest.aCatalogOfOneMemberConfirmsARestoreBesideASecondNode`.
