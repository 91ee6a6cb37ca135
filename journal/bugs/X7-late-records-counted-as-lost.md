# X7: A drill counted late records as lost (fixed)

Found by: the drills that measured the cost of the fixes.

**How it showed.** `three-failures` of 60,000 real units broke promise 4 three times (seed 9601 at 9fb8a1b4, and seed 9702 at 3cc3349f and c39ce3d2): records of the last epoch were "settled with other values, or none".
In the two runs whose output was kept, units still held 688 and 548 records without a receipt, though no wait had run out.

**Cause.** Each thread of a simulator said once that it was drained, and the drill stopped when the last had. But a minute after the pause, coordinators are spread anew, one every 10 s, which in this case falls just after the wind-down.
Each successor makes one revision, of zeros. In the run whose files were kept, p04's came 25.8 s after the last target, and p12's at 35.8 s. The drill stopped at 39.4 s, just as p12's records closed, and before their units had reported them.
That p04's thread was the last to speak is inferred from those times.

**A second cause.** A drill had one minute for both rest and receipts, and since [P3](P3-stray-power.md) rest can take 41 s of it. With all nodes paused from 15 to 63 s after the end, 1,500 units at db187c12 gave the same words.

**Fix** (`Drain`). The simulators are asked again until all answer within a second. The minute for receipts starts at rest, as the drill's specification has it, and a simulator that runs alone waits for both minutes. What the checker asks is unchanged.

**Tests.** `DrainTest`. With the same pause of all nodes, the drill keeps promise 4. So did eight drills of 3,000 real units whose processes were paused at random through the wind-down (seeds 9621 to 9628).
Seed 9702 kept it too, but no coordinator moved in that run, so it says nothing of the first cause.

**What failed.** The second cause was found first, and taken for the only one, until seed 9702 broke with it mended. One starved run ended with a missing class, since its jars were rebuilt under it.

**Cost.** A drill ends up to a minute later. One whose coordinators go on moving for longer than that can still stop with records on their way, and its result then counts them.
