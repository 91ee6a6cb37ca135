# N14b: The record showed marked notices as alarms

Found by: a developer, while fixing or checking related bugs.

**Showed.** On a fleet with late meters most targets get an `unconfirmed` that only awaits meters. The record has no `met`, so in `notices.csv` a sound day read as one of doubts, but for the words of the cause.

**Cause.** The log and the archive kept the mark, and the tables left it out.

**Fix.** `notices.csv` of export format 5, and an epoch's JSON, have `awaiting_meters`. Nothing that is stored changes.

**Test.** `AllRowsOrFailureTest.aNoticeThatOnlyAwaitedMetersIsNoAlarmInTheRecord`.

**Cost.** None.
