# K317: A planner that began during a test dropped its dead slow units' load

**Found.** `TransitionsUnderLastingLoadTest`, seed 31.

**Showed.** Slow units' agents died under 22 kW, their group was tested, and the pool was restored. It gave 92 kW for 70 until the test had ended.

**Cause.** The fix of [K301](K301-a-test-dropped-its-groups-load.md) had the pool's planner pass over the rows of slow units under test, since they have the test's own loads. A planner with no lessons had nothing else.

**Fix.** A slow unit's row says whether it is silent, and the pool's planner takes those rows.

**Test.** `LoadOfRetiredSlotsTest.norARestartDuringThatTest`.

**Cost.** A new field of a stored row, which 0.8.0 passes over, and an entry when a loaded slow unit falls silent or returns.
