# K318: Quick units cancelled a slow load that had ended, or never was

**Found.** A tester of the fixes of [K302](K302-a-restart-doubled-slow-load.md) and [K303](K303-a-restore-doubled-slow-load.md).

**Showed.** After a restore, a pool of idle slow units and quick ones gave -176 kW for 0, which 0.8.0 did not. After a restart half a minute past a slow load it gave -100 kW for 0, as 0.8.0 did.

**Cause.** A first report with no setpoint was taken for the release, just then, of all that the log's row allows. In a restored log that is the whole rating. The unit now answered, so that guess was cancelled.

**Fix.** The guess starts from the report's reading, within the row. While it fades it counts like a silent unit's load: toward the aim, and no further.

**Test.** `FirstSlowReportTest.aLoadThatMayHaveEndedIsAsItsReadingShowsAndIsNeverCancelled`.

**Cost.** A load that really is still falling after a restart is not cancelled.
