# K317: A planner that began during a test dropped its dead slow units' load

**Found.** `TransitionsUnderLastingLoadTest`, seed 31.

**Showed.** Slow units' agents died under 22 kW, their group was tested, and the pool was restored. It gave 92 kW for 70 until the test had ended.

**Cause.** The fix of [K301](K301-a-test-dropped-its-groups-load.md) had the pool's planner pass over the rows of slow units under test, since they have the test's own loads. A planner with no lessons had nothing else.

**Fix.** A slow unit's row says whether it is silent, and the pool's planner takes those rows.

**Test.** `LoadOfRetiredSlotsTest.norARestartDuringThatTest`.

**Cost.** A new field of a stored row, which 0.8.0 passes over, and an entry when a loaded slow unit of the group falls silent or returns.

**Seen on the way, and not mended.** At first every slow unit's row had that mark. Those entries shifted the course of `SlowUnitsTest.aSuccessorKnowsOfALoadThatADeadAgentHasLeft`, and one bound of its wind-down was then false: power was claimed to have been down to 12 W, and its least was 61 W, where 48 W are spared. The cause was not found. Commit dbe0fd93f shows it.
