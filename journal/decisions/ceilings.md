# The quality of control is a figure with a ceiling

**Problem.** P4 and its kin, P3e, P6e, P7f, P19 and P23 were tests that were expected to fail. Each asked for a perfection that late meters do not allow. Such a test is as content with an overshoot of 100% as with one of 4%, and P4d's worst run doubled unseen.

| option | verdict |
| --- | --- |
| Families of the gate | `real-sharp`, `tiny-pools` and `loss-of-quick-makers` hold cases near P4 and P23. The gate has ten seeds, and cannot set a schedule, an award or single targets. |
| A count of the runs over a limit | It does not see how far they are over. |
| The worst run alone | The tails are long: the median of P4 is 0, and its worst 46%. A ceiling near that flips with luck, and one far above it sees little. |
| **The mean and the worst run** | Chosen: `ManySeeds.staysUnder`, which also prints the figures. |

**How a ceiling is set.** Each case ran at a46c8286 on twice its test's seeds, but for the sleepers and the lack after a reversal, which ran on their own. The mean's ceiling is that mean and four standard errors of the test's, as in the gate.
The worst run's is half as much again as the worst seen. Three are tighter: P23 and P4g have no tail, and P6e already had a limit. Where a test has two variants, the worse one sets both ceilings.

Seven ceilings were lowered later, when their cases had long been far under them. Each worst run's is about half as much again as the worst seen since, and each mean's leaves room for one such run or a few.

**P19** showed in about one market world in 300, and moved with each change of timing. Its figure is from the lab: twelve real units under a step of their schedule. The world's check is as it was.

**Cost.** About three CPU-minutes of tests. A loss of under four standard errors passes, which for the longest tails is twice the mean.

P4d's ceiling alone is set from the code that has its fix.

**Judged again by unasked power.** The jumps of 120 real units, the falls of shards, and units that follow again stay under 3% of it on every seed, and their tests now ask for that too.
Since [the bound on overdrive](overdrive.md) the same holds for units that ring, and for sleepers. The others, by their worst run:

| case | % of the sold power | verdict |
| --- | --- | --- |
| Past a first target, no lag | 2.2 beyond the band | a figure |
| Past a schedule's step, and off a schedule | 2.9 each, with the band | a figure |
| Stray with two coordinators lost | 1.0 | a figure |
| Past the award, with shards | 0 to 2.3, by the timing | Within the band, but not within the award. Not mended. |
| Short of the award, turning targets, a maker's trip | none unasked | late: a figure |
