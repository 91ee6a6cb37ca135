# P6: `covered` and the power in time offered power that was not there

Found by: the outside review of 0.4.0.

**Showed.** A pool that had been asked for zero since its nodes started offered 7% more in time than the ideal fleet gave, 20% more than the real one, and all of its power if its units slept.
After work it offered up to 2.2 times the truth with a rest of 2 s, and 1.6 times with a command gap of 10 s.

**Cause.** `Census` trusted the best guess at each unit, which at first is quick and never sleeps. It left out the command gap, and counted units that plans leave out for their long rest.

**Fix.** A unit counts as slower than its best guess by 1.3 deviations of what is still unknown of it. That covers the slowest home system from the first second. It counts as nothing if it must wait long, or has been idle
while its kind has not shown that it starts from idle. `Readying` tries such units with small loads if they have over 15% of the power, so a sound pool that is asked for zero is covered within about 90 s.
"Safe to sell" again counts 97% of what a unit reaches by the deadline.

**Tried.** Counting starts as the proof does needs 35 of them for each kind, which small loads never gave. Trying every idle unit woke the real fleet's sleepers for no gain, and brought 164 marked notices in 400 s at a target of zero.

**Tests.** `InTimePowerTest`, `PlannerTest.unitsThatHaveNeverHadPowerMayBeAsleep`.

**Limit.** Idle units send the same bytes however slow they are, and whether or not they sleep. So hardware that is far slower than a home system, with no `meter_lag_ms`, is overrated until it has been loaded.
And a pool whose batteries have no power of their own is `uncovered` for `speed` until it has had targets, since nothing is commanded without one.

**Cost.** With 300 units, `in_time_kw` is about 80% of the truth on the ideal fleet before any work and 90% after. On the real fleet it is 60% and 85%. "Safe to sell" falls by a sixth on the ideal fleet, and by over a third on the real one.
