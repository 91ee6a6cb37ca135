# I316: An old reading became the baseline

Found by: a tester of 0.8.0.

**Showed.** With readings 10 s old and no fault, a pool gave 50 to 54 kW for 40. When a slow cloud repeated a reading that was 73 s old by its own time, it gave 40.6 kW for 20. Neither had an alarm.

**Cause.** A reading counted as of a rest 10 s after the release, which had to hold both the battery's response and the reading's age. An item with a `time` was taken up to twice as old as that allowed for.

**Fix.** `MakerFile.settleMillis` has 10 s for the response, and the greatest age that can be enrolled or is taken. A release is still repeated after the shorter time, since that does no harm.

**Test.** `PossibleLoadTest.aShortLoadThatReadingsShowAsLate...` and `aReadingAsOldAsItsTimeMayBeIsNoBaseline`.

**Cost.** A guessed baseline needs a rest of 20 s in place of 10. A slow cloud with a `time` needs one more round of readings, and its records have one more round in doubt.
