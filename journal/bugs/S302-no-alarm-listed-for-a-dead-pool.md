# S302: `alarms list` said that no pool had had an alarm, while one was dead

Found by: the sweep of 0.8.0 (history 2).

**Showed.** Two of three disks filled or hung under load. The pool gave 0 of 100 kW and every node streamed a critical `refusing`, but `alarms list` said "No pool has had an alarm" and exited with 0.

**Cause.** The coordinator stayed in office and could log nothing. `AlarmPoll` added a node's own alarm to the logged ones only if the node was not ready and the cause was `no_coordinator`.

**Fix.** The replica that answers for a pool always adds its standing alarm, if that needs a person.

**Test.** `HealingTest`, story `anAlarmIsListedThoughItsCoordinatorCanLogNothing`.

**Cost.** An alarm can be listed a second or two before the record has it. Acknowledging it waits for that.
