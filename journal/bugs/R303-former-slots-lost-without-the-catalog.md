# R303: A backup without the catalog forgot former slots, and held records were never paid

Found by: a tester.

**Showed.** A unit was enrolled again in another shard while it held records. A backup was taken while the catalog waited, and the cluster was restored from it. Every record got a receipt and became unmatched, while its command stayed `unheard`.

**Cause.** Such a backup takes its slots from `roster.csv`, which does not tie a slot to the former one. So the new slot's shard took the records for its own.

**Fix.** A restore ties each slot to the last one of that name, whatever the backup says. That also mends backups that 0.8.0 has made.
The same backup lost a unit's former makers, whose clouds could then not hand their records in. It now takes them from the log.

**Tests.** `SavedFleetTest.aUnitThatWasEnrolledAgainIsTiedToItsFormerSlot`, and `BackupTest.aBackupWithoutTheCatalogKeepsWhatOnlyThatKnew` for the makers.

**Cost.** None.
