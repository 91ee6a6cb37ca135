# R53: A backup without the catalog deleted the labels that its folder had (fixed)

Found by: a tester of the operator's tools, on real processes.

**Showed.** A routine backup ran while the catalog waited for a node. After a restore from that folder, none of ten units had its labels.

**Cause.** Each row was made anew from the pool's roster, and two fields were copied over from the saved one. All else that only the catalog knows went: labels, the time of a sale, all former owners but the last, the mark of a slot that was given anew, and the times of the pool's sign, address and keep.

**Fix.** The saved row and pool stay, and the roster replaces only what it tells. So a field that is added later is kept too. The time of a change is dropped only if the roster shows another value.

**A second bug**, which the test showed. Such a backup took the pool's settings from the node's listing, which is that of the catalog in doubt. A confirmed change that only the log still had, such as of the sign, was lost. They now come from the record, as the manual says.

A tester of the fix found that a unit which had moved since the last whole backup still lost its labels, as they stood in its former slot. A restore now gives them to the slot that serves (`SavedFleetTest.whichFollowAUnitThatHasMovedSince`).

**Test.** `BackupTest.aBackupWithoutTheCatalogKeepsWhatOnlyThatKnew`.
