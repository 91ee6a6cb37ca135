# R34: A restored pool listed its last change twice

Found by: a tester of the record.

**Showed.** A pool lost every replica, and the catalog lived. After the restore its last sale was sealed again, with the time at which the nodes came back.

**Cause.** The catalog drops a logged change only when the next one comes, and a blank log takes all that are there.

**Fix.** The restoration names the waiting changes that its chain has (`SealedChanges`), and the ledger drops those. One that the backup lacks is kept.

**Test.** `ChangeAcrossARestoreTest`.

**Cost.** A restore reads the segments since that change once more.
