# N50: A split or a restart of all nodes forgets an unread load (open)

Found by: a tester of the fix of N40.

**Showed.** In N40's scene, 10 targets of 20 kW were `met` at 24.8 while the unit was handed to a shard. If its agent had fallen silent, all were, as they were after a restart of the only node. In the lab, three coordinators killed within 4 s did the same.

**Cause.** The bounds in `Unasked` live in one log's planner and its checkpoints, which are not on disk. The giving log has the unit as retired, and a unit that was never heard has bounds of 0.

**Not tried yet.** Keep those bounds in the log, and hand them over with the unit. That would also spare a restarted pool the nameplates of inverters that are switched off.

**Test.** `UnaskedPowerTest.anUnreadLoadIsKnownAfterARestartOfAllNodes`.
