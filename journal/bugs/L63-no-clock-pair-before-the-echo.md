# L63: Units refused the commands of a slow commit

Found by: a reader of the code.

**Showed.** In a test of `ClockPairs`: with a window of 3 s and a commit of 2.8 s, a unit that reported twice a second got a deadline that had passed.

**Cause.** A deadline needs a reading of the unit's clock from before the revision's echo. A holder kept the last four and the best before them, which is usually the fifth. So the wide window of starved or distant nodes was of no use to units that report often.

**Fix.** Two more are kept in turn, so that one is always at least 6 s old, or the first of its boot.

**Cost.** 32 bytes for each unit on each holder.

**Test.** `ClockPairsTest.soCanOneThatReportsOftenWhileACommitIsSlow`.
