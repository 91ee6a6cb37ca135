# N28: A restart of all nodes ended a target as if the operator were silent (partly open)

Found by: a tester of the core.

**Showed.** On real nodes, under an energy schedule. All were restarted 6 s into a keep of 600 s. The operator got one `short`, then `operator_silent` and `restored`. The statement had 0.8 of 3.5 kWh as requested.

**Cause.** A target of unknown age is not followed, but the schedule must go on. Its epoch said that the target was older than its keep and ramp, since the log had no other way to follow none of it.

**Fix.** That epoch carries the target on with its least age, and marks it as dropped (`dropped_due_us`). None of it is followed, it is `short` each deadline, and it runs out as any other.
The mark has the target's due time, so a statement does not count it anew after a long outage.

**Tests.** `EnergyScheduleTest.aDroppedTargetIsWarnedOfForAsLongAsItStandsAndIsNeverFollowed`, `ScheduleThroughAnOutageTest.aDroppedTargetIsRequestedUntilItsKeepEndsByTheRecordsTimes`.
Two earlier tests expected `operator_silent` 3 s into a keep of 120 s. They now forbid it then, and expect it after the keep.

**Still open.** A successor of 0.4.0 would not see the mark, and would follow a target that may be days old. So unless every replica has been heard to run a later release, the target is ended as before (`evenWhileAReplicaRunsTheReleaseBefore`, expected to fail).

**Cost.** The outage does not count toward the keep, so `operator_silent` comes that much later, as it does with no schedule.
