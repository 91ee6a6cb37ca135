# R12: A deadline that 0.3.0 allowed could not be restored

Found by: the outside review of 0.4.0.

**How it showed.** `restore` stopped with `deadline_ms: 1500 is out of range`.

**Cause.** Saved settings went through the desk's ranges of today.

**Fix.** They are stored as they were saved.

**Test.** `BackupTest.aDeadlineThatOnlyAnEarlierReleaseAllowedIsRestored`.

**Cost.** None.
