# M27: In a pool with shards, moved units got no slot to hand their records in

Found by: a tester of the core.

**Showed.** A cloud came back with the records of 1,100 units that had moved. Their former pool gave no slot and no refusal. It refused a former maker outright.

**Cause.** A retired name is looked up in all shards. That search dropped any Hello with over 1,024 such names, and admitted only the present maker.

**Fix.** Each such Hello has 1,024 of its names looked up, by chance, so a client that asks again learns of all (`SlotFinder`). Former makers are admitted (`Switchboard`).

**Test.** `MovedUnitsTest`, `UnitIndexTest`.

**Cost.** Large Hellos now cause calls between nodes, at most ten a second for each pool and shard.
