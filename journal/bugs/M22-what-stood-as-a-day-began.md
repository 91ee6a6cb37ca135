# M22: A statement lacked the trades of a long stop, and a target that stood over midnight

Found by: a tester of the record, and a tester of pay.

**Showed.** A stopped day had 0 of its 1,200 kWh traded, once a later trade was loaded. A target that stood through an outage was requested only until midnight.

**Cause.** A statement read revisions from 15 minutes before its day, and the settings of only the last segment before that. Those had forgotten the day.

**Fix.** It reads every settings from the last revision before the day (`ChainScan.settingsSinceLastRevision`). Targets are read from the one that stands, by the function that the series uses (`RevisionFinder.standingSince`).

**Test.** `LongRestTest`.

**Cost.** The statement of a day in a rest reads the settings of each segment of that rest. A day that was issued without these gets a correction.

**Later.** [M36](M36-the-schedule-of-a-rest.md) has more ways in which a rest lost its trades.

**Its first form** changed the series of unsettled quarter-hours too, so an export of 0.6.0 was called altered. A tester of the fix found that. An export is now read by its own edition.
