# X7: A drill counted late records as lost (fixed)

**How it showed.** A starved `three-failures` of 60,000 real units (seed 9601 at 9fb8a1b4) broke promise 4: a record of the last epoch's revision 57 was "settled with other values, or none".

**Cause.** A drill had one minute for both rest and receipts. Since [P3](P3-stray-power.md) rest can take 41 s of it, and the last records close 4 s later.
After a stall the drill stopped the units while they still held those records, and exported without them.
With all nodes paused from 15 to 63 s after the end, 1,500 units at db187c12 gave the same words for the last epoch's revisions 45 and 46, and held 541 records without a receipt.
The files of the first run are gone, so that it had this cause is inferred, and not shown.

**Fix.** The minute for receipts starts at rest (`Drain`), as the drill's specification has it. A simulator that runs alone waits for both minutes too. What the checker asks is unchanged.

**Test.** `DrainTest`. With the same pause, the drill keeps promise 4. So did eight drills of 3,000 real units whose nodes and simulator were paused at random through the wind-down (seeds 9621 to 9628),
and the first case with 16,000 units on two busy cores.

**What failed.** The first starved run ended with a missing class, since its jars were rebuilt under it.

**Cost.** A drill whose receipts never come ends up to a minute later.
