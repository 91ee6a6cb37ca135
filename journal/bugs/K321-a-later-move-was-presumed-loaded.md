# K321: In a pool that was once restored, enrolling retired units again took their ratings off its power

**Found.** A tester of the fix of [K308](K308-a-restored-pool-forgot-its-timers.md).

**Showed.** Ten retired slow units that never had a load were enrolled again, long after a restore. The pool gave 0 of 60 kW, and they got no slot, for as long as their timer.

**Cause.** Every slot with a transfer was marked `moving`, and a restored log or an heir presumes the ratings of such a slot.

**Fix.** Only a restore marks them, and only the moves that it finds under way.

**Test.** `SavedFleetTest.onlyAMoveThatARestoreFindsUnderWayMayHaveLeftALoad`.

**Cost.** None known.
