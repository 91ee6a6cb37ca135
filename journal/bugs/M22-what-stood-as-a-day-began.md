# M22: A statement lacked the trades of a long stop, and a target that stood over midnight

Found by: a tester of the record, and a tester of pay.

**Showed.** A stopped day had 0 of its 1,200 kWh traded, once a later trade was loaded. A target that stood through an outage was requested only until midnight.

**Cause.** A statement read revisions from 15 minutes before its day, and the settings of only the last segment before that. Those had forgotten the day.

**Fix.** It reads every settings from the last revision before the day (`ChainScan.settingsSinceLastRevision`). Targets are read from the one that stands, by the function that the series uses (`RevisionFinder.standingSince`).

**Test.** `LongRestTest`.

**Cost.** The statement of a day in a rest reads the settings of each segment of that rest. A day that was issued without these gets a correction.

**Left.** A segment without revisions has only the settings at its cut. So a statement still lacks a trade that was loaded in a rest, if all nodes were down from before its cut until a day after its end, and another was loaded before that cut came.

**Its first form** changed the series of unsettled quarter-hours too, so an export of 0.6.0 was called altered. A tester of the fix found that. Those are read as before (`PoolDay.readTargetsAsExported`).
