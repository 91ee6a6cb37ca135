# N54: An inverter that is off can hold its pool in alarm (open)

Found by: a tester of the fix of N40, which caused it.

**Showed.** After a restart of the only node, one idle inverter that was switched off left 0 of 15 targets `met` at the right power, with an alarm throughout. So did a loaded site whose last report before a blackout had no reading.

**Cause.** Neither can be told from an inverter that goes on unread. In the first case the planner knew better, and lost that with its checkpoints, as in [N50](N50-unread-load-forgotten.md).

**Not chosen.** Taking such a unit, or a suspended one, to be at rest. That is N40's false `met` again, which is worse.

**Test.** `UnaskedPowerTest.norDoesItAfterARestartOfAllNodes`.
