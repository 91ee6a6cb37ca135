# K312: An alarm that stood in a backup never ended in the history

**Found.** A tester, after a lead of the sweep of 0.8.0.

**Showed.** After a restore, `query alarms` had a critical alarm's `raised` row and no `ended` row, while all was well.

**Cause.** A coordinator ends only the alarms that its log has, and a restored log began with none.

**Fix.** Its `Restoration` has the alarm that stood at the chain's end.

**Test.** `EndOfARestoredChainTest.anAlarmThatStoodIsEndedByTheFirstCoordinator`.

**Cost.** A restore reads back to the last alarm, through 5,000 segments at most.
