# R71: A backup without the catalog saved one sale twice

Found by: `BackupTest.aBackupWithoutTheCatalogKeepsWhatOnlyThatKnew`, once.

**Showed.** After the restore, a unit listed its former owner twice, and had lost the time of its sale.

**Cause.** The catalog asked for the sale in one second, and the pool's log took it in the next. `RosterOverlay` compared the roster's second with the one that was asked for, and saw a new sale.

**Fix.** It compares with the time at which the log took the sale, which the saved row has too.

**Cost.** None.

**Test.** `RosterOverlayTest.aSaleThatTheLogTookInALaterSecondIsNoSecondSale`.

**Three more ways**, found by reading. The former owner was still doubled if the earlier backup caught the sale pending, or a later sale was called off. And after a restore the roster may have the second that was asked for.
Either second now counts as the same sale, and no owner follows themselves. `RosterOverlayTest` has each.
