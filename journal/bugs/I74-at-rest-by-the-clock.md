# I74: A pool was at rest by the clock, whatever its power

Found by: a tester of clients' histories.

**Showed.** After a stop, the alarm ended while stuck inverters still reported 60 kW. With no fault, very slow units gave 70 kW after a ramp, with no warning.

**Cause.** `PowerVerdict.isAtRest` asks only whether the time to wind down is over. Nothing was judged after that.

**Fix.** A pool at rest owes no proof, but `Unrest` goes on holding its readings and unread loads against the band around zero. It has an alarm, and an `unconfirmed` in each deadline, while they are outside.

**Wrong guesses.** The plain band would do. But idle units' draw would then hold every such pool in alarm, so it is left out. And sound real pools ended their wind-down with an alarm for a tail of 0.7% of what was sold, so up to 3% has 30 s to die away.

**Cost.** A pool at rest is surveyed about once a second. A unit that is stuck charging at under a tenth of its nameplate passes for a draw.

**Tests.** `ControlRoomOrdersTest.aStoppedPoolWhoseUnitsGoOnKeepsItsAlarm`, `WatchedAtRestTest`.

## After a restart

A tester of the fix restarted the only node while one unit metered 2 kW, four bands. Five of six pools then had no alarm. With 12 kW, the alarms stated 1.5 to 9.7 kW. A pool that never had a target gave 12 kW with no alarm.

**Cause.** The planner that had loaded the unit took its readings for wrong, and so counted them as stray power. A new one believes its first reading, and goes on steering the unit.
Its forecast then has that power die away after each report, and stray power left out the steered units. A pool with no epoch was simply not judged.

**Fix.** Readings of steered units that no order explains are summed once they have lasted, and a pool at rest is judged with them. So is one with no epoch, whose notices have epoch 0.

**Wrong guesses.** They could be added to the forecast's end. But a planner that has learned the unit to be very slow keeps its power there, and stated it twice. The larger of the two counts.
All such readings could count. But a draw that is not yet known for one then raised an alarm in a sound real pool, so what may be a draw is left out here too.

**Tests.** `UnrestJudgeTest`, `ControlRoomOrdersTest.soHasOneThatNeverHadATargetUntilTheyStop`.

**A false alarm that this brought.** A tester found sound small pools with ten times the nameplate that they sold in alarm at zero power. One reading of noise, rounded up to 100 W, had counted.
A reading under a tenth of nameplate now counts only once it has stood for 3.5 s (`WatchedAtRestTest.theNoiseOfASmallPoolThatSoldLittleIsNoPower`).

## A new or woken node spoke as if it knew

A new planner takes 3.5 s for any reading, and went by its forecast meanwhile. So one gap between its warnings could be 6.4 s, its first sizes were too small, and the noise of its first readings was told as power.
A node that woke showed figures of 4.5 to 6.5 s ago as `good` ([N77](N77-known-bugs-of-the-verdicts.md), N99). A timer that had heard no coordinator gave the whole target as what was missing, which can have the wrong sign.

**Rule.** Until it has 3.5 s of its own readings, a node says `unconfirmed` with no size, and its figures are `unknown`. A replica counts from its start or a standstill of 2 s, and a planner from its first report. That planner gives no all-clear for 3 s more, in which a reading that counts would raise its alarm.
A pool that never had an epoch is spared, or each new one would begin with an alarm.

**Option that lost.** To count readings at once would raise an alarm for slow units after each ramp.

**Cost.** A warning when all of a pool's nodes restart, or its coordinator wakes. The series has no live figures for those seconds. A shard's leader that has just woken does not mark the pool's figures.

**Tests.** `JustWokenTest`, `UnrestJudgeTest.fromItsFirstReportOn`.
