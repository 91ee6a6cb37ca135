# N50: A split or a restart of all nodes forgot an unread load

Found by: a tester of the fix of N40.

**Showed.** In N40's scene, 10 targets of 20 kW were `met` at 24.8 while the unit was handed to a shard. If its agent had fallen silent, all were, as they were after a restart of the only node. In the lab, three coordinators killed within 4 s did the same.

**Cause.** The bounds in `Unasked` lived in one log's planner and its checkpoints, which are not on disk. The giving log had the unit as retired, and a unit that was never heard had bounds of 0.

**Fix.** The leader logs those bounds within half a second (`UnreadBook`), and snapshots keep them. Any later load widens them in the log itself.
A giving log answers for a unit until its heir owns it (`Custody`). The heir has the bounds with its lessons, and logs them before it takes over.
A tester of this fix found that a prequalification test still wiped the bounds, with 17 of 17 targets falsely `met`. The test's planner now logs them for its units, and the pool's takes them back.

**Cost.** A new kind of log entry. A restart no longer ends such an alarm.

**Left.** A fault within half a second of the loss of all nodes is not logged. An heir whose parent has no leader throughout the handover gets no lessons.
In both cases the unit is in doubt by its nameplate if it reports, and unknown if it never does again. A restore from a backup is the same. A silent unit's last reading is not logged if it is within 2% of its nameplate.

**Tests.** `UnaskedPowerTest.anUnreadLoadIsKnownAfterARestartOfAllNodes`, `soItIsThroughASplit` and `andThroughAPrequalificationTest`, `UnreadUnitsTest`.
