# N54: An inverter that is off held its pool in alarm after a restart

Found by: a tester of the fix of N40, which caused it.

**Showed.** After a restart of the only node, one idle inverter that was switched off left 0 of 15 targets `met` at the right power, with an alarm throughout. So did a loaded site whose last report before a blackout had no reading.

**Cause.** Neither can be told from an inverter that goes on unread. In the first case the planner knew better, and lost that with its checkpoints, as in [N50](N50-unread-load-forgotten.md).

**Fix.** The log keeps that the unit was at rest when its readings ended, as for N50.

**What no fix can change.** A unit whose readings end under a load sends the same reports whether its inverter has stopped or goes on. So does one whose readings ended while no node of this release ran,
as before the upgrade. Power differs between the two by that load, so any rule that says `met` in one is wrong in the other. The alarm ends with one reading, `ends_holds`, or retirement.

**Not chosen.** Taking such a unit, or a suspended one, to be at rest. That is N40's false `met` again, which is worse.

**Test.** `UnaskedPowerTest.norDoesItAfterARestartOfAllNodes`.

`TwinFleetsTest` has inverters that are lost while no node runs, at rest and under load. It holds the bound: no `met` is false, and the alarm ends once they are read.
