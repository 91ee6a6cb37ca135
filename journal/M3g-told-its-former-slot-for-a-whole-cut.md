# M3g: With shards, a unit that is enrolled again can stay unheard for a whole cut (open)

Found by: a tester of the fix of M3d.

**Shows.** One node of three was cut off while 64 units got new slots. 22 were not answering 6 s after those were due, 6 after 30 s, and 2 after 55 s. No record was lost, and all targets were met.

**Cause.** Each node that hears a unit in a retired slot looks its present one up every 5 s, and tells it. A node that cannot reach the new slot's shard finds only the retired slot, and names that (`Switchboard.admit`).
An agent takes the slot of the last `Welcome`.

**Tried.** Naming a retired slot only if every shard has answered. In one run of the first case all units were heard within the first cut, but 2 of 59 in one pool were not at the end of the second.
By reading, a node that is cut off with a replica of every shard takes its own answers for complete. The change is not in this release.

**Next.** Add that a reminder never names a retired slot, since its unit is there already.

**Test.** `NewSlotOutOfReachTest`, marked. It has the shard that does not answer, and not the replica that is behind.
