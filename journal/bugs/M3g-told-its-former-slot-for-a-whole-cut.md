# M3g: A unit that was enrolled again could stay unheard for a whole cut

Found by: a tester of the fix of M3d.

**Showed.** One node of three was cut off while 64 units got new slots. 22 were not answering 6 s after those were due, 6 after 30 s, and 2 after 55 s. No record was lost, and all targets were met.

**Cause.** A node that is cut off knows only the former slot, and named it at each reminder and on each new link. An agent takes the slot of the last `Welcome`, unless that has a lower `layout_version`.

**Fix.** A node that may be behind admits units at the lowest version since the restore (`Layout.unsureWelcome`). A unit with no slot takes that, and one that has its slot from a current node keeps it. No agent needs a change.
With shards, a retired slot is named only if a ready replica of every shard has answered. After a round that lacked one, other replicas are asked.

**Tried.** Only that last rule, with any replica's answer. 2 of 59 units were still unheard at the end of a cut: a node with a replica of every shard took its own answers for complete.

**Tests.** `NewSlotOutOfReachTest`, `SlotFinderTest`, `RetiredSlotsTest.aReplicaThatIsCutOffCannotTakeAUnitBackToItsFormerSlot`.

**Cost.** While a shard has no ready replica, a retired unit that asks gets no slot, and an unknown name no refusal. Both ask again.
