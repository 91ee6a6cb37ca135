# K319: A move stranded units whose agents had gone to the new pool

**Found.** A tester of the fix of [K300](K300-a-retired-slot-dropped-its-load.md).

**Showed.** Four loaded units were moved, and their gateway was restarted for the new pool at once. It released them, but the move had not ended 100 s later, and the old pool gave 13 of 25 kW. With no timer that would have lasted for ever. Seed 4,000,000,010 of the node world met that too, since an agent that hands in records and knows no time states `never`.

**Cause.** The old slot waited for a reading at rest, and an agent that serves another pool sends it none.

**Fix.** In a retired slot the agent's word ends a load too: a report with no setpoint that is `withdrawn`, or that has a reading and no sign of a failed release (`Release`).

**Test.** `AgentsThatLeaveTest`.

**Cost.** An agent that dies between ending a setpoint and writing that, while its unit is moved, is believed. One that died under load and is started for the new pool with no record left still makes the move wait for its timer.
