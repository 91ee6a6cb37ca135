# R2: A restore lost awards, schedules, moved units and retirements

Found by: the outside review of 0.4.0.

**How it showed.** `backup`, `verify` and `restore` all passed, and these were gone.

**Cause.** The fleet was read from each pool's log, at different times, as tables that know no schedule and no move.

**Fix.** `GET /v1/fleet` gives the catalog's rows at one version (`FleetCopy`). `POST /v1/fleet` puts them back in one step (`FleetRestorer`). The tables of earlier releases are turned into the same form, with the schedule of the newest segment.

**Test.** `BackupTest.allThatTheDeskWasToldComesBack`, `aMoveAndASplitThatWereUnderWayAreFinished`, and `KilledBackupTest`.

**Cost.** A new format of backups. The fleet is read twice, before and after the segments.
