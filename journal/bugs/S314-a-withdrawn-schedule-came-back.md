# S314: A withdrawn schedule came back in full

Found by: a tester of the fix of [S300](S300-an-ended-target-came-back.md). 0.8.0 has it too.

**Showed.** The desk loaded a schedule of 200 kW on top of a target of 20, and set it to 0 some seconds later. A pool with slow units then gave 235 kW, with no alarm.

**Cause.** Slow units went to every earlier aim that they had not reached, and an aim is the target plus the schedule of its time.

**Fix.** An earlier aim is sought only as far as its operator's target differs from the newest one. Ending all earlier targets at each change of the schedule would have cut peaks short through every ramp, and under a declared baseline always.

**Test.** `EndedTargetsTest.norDoesAScheduleThatWasWithdrawn`.

**Cost.** None without a schedule.
