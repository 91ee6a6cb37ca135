# Simulating the real code, and proving that the checks can fail

**Problem.** The promises are about rare orders of events. A drill with real processes meets a few dozen faults in five
minutes, cannot replay one, and cannot pause a process between reading its clock and sending.

## Choices

| question | options | choice |
| --- | --- | --- |
| What stands for Raft? | a model with only Raft's guarantees; the real log | The real log. Four bugs were in it (see [restart-rule.md](restart-rule.md)). |
| Which batteries? | the simulator's physics; a dead time and an exact meter | The simple ones: a seed costs about 45 ms of one core, and a false "met" cannot be blamed on noise. |
| How is a safeguard removed? | a switch in the product; tampering at the ports; a changed copy of the source | The source. A switch would ship, and tampering shows only that the test world can lie. The cost is that a rewrite of a mutated expression must update its mutant. |
| How are the steps of the restart rule caught? | seeds; scripted histories | Scripts. Several steps need four or five faults in order within milliseconds, and a lucky seed would not survive the next change of code. |

## Results

On 6 to 8 threads of a 32-core machine that was overloaded by other work.

| run | seeds | time | failures |
| --- | --- | --- | --- |
| log alone, at 7721932 | 100,000 | 11 min | none, in 515,014 elections, 10.0 million entries and 11.1 million reads |
| whole pool, with the planner of a14a319 and the two fixes of 33c0da5 | 100,000 | 12 min | promises 1, 2, 4 and 5: none. **Promise 3: 8 seeds.** |
| whole pool, at f719a3d | 10,000 | 79 s | none |
| at cb72370, each from seed 7,000,000: whole pool, wide window, log alone | 100,000, 5,000 and 20,000 | under 14 min | none |

The first 100,000 pool seeds held about 440,000 elections, 18.6 million applied commands, 18.3 million delivery records, 96,000
answers from a minority, and 136,000 fenced-out commands handed to units that had not heard the successor.

### Silent misses

Promise 3 is the only one that the simulation has broken.

| how often | cause | state |
| --- | --- | --- |
| 322 of 12,000 seeds | The first planner called a target met from the sum of the latest reports, whatever their ages. | That planner is replaced. |
| 1 of 1,500 | A target that came too late to follow got its notice only on commit, and the commit waited for full disks. | fixed in 33c0da5 |
| 1 of 1,500 | A restarted node read one epoch from disk, received the next, became coordinator, and told the followers that the first was settled. Nobody had judged it. | fixed in 33c0da5 |
| 7 of 100,000 | The planner said "met" when it was not. In the two seeds that were read, its process was under 3 s old and the first reports that it heard were delayed, so it dated them too late. | A draft of d9a0555 passed those two, but still had 2 false verdicts in 20,000, with units tripping inside the window. Not shown to be gone. |
| 1 of 100,000 | The allowance for a target that comes off the beat moved its deadline into the past, so every replica took itself to have slept through it. | open when this was written |

The checker demands a timely notice only where some replica got the target promptly and stayed up. In the 10,000 seeds at
f719a3d, 33,507 targets called for a notice. For 28,840 there was such a replica, and all were told in time. Of the other
4,667, all but 6 were told at some time, and **6 were never told**. Their causes were not looked into.

### Removed safeguards

All are caught. The seeds needed at f719a3d:

| without | first seed that objects |
| --- | --- |
| the deadline | 5 |
| the boot id, the process id | 1 |
| the successor's wait | 9 |
| commit before send | 0 (promise 4), 2 (promise 5) |
| the order of commands, notices, receipts, any of the three waits for a sync | 0 |

The token is the exception. Spin shows that, while clocks keep their bound, the fence holds **without** it: every old
command is dead before the first new one leaves. It matters only when a unit's clock misbehaves, so both its test and its
model break that assumption on purpose.

### Spin

| model | states | without a safeguard |
| --- | --- | --- |
| fence | 7,540,374 | all 8 variants fail |
| fence with a stuck clock | 5,960,494 | fails without the token |
| restart rule | 3,609,384 | all 7 variants fail |

The first fence model, with a window of 3 ticks and clocks up to 7, ran out of 8 GB at 77 million states. It was cut to 2
and 5, which is still enough for each drift margin to be missed when it is taken out.

## After the last fixes

100,000 seeds at bc7a6e8 broke promise 3 five times. Four were one bug, a [deadline taken for zero](late-targets.md), fixed in d0b3919. The
same seeds then broke it once. In seed 58789 the planner took a target of 2,508 W for met, when true power came to 2,388 W and the band
began at 2,433 W. Its proof reads between meter samples with a statistical margin, so this was rare and not impossible. It was fixed in 67bdb6b.
Another 27 misses got no notice, where the check demands none because no replica had the target in time and stayed up.

## Misses that were never told

Those 27 were silent misses, and counting them apart had hidden two faults. The check now fails on any miss that has no notice by the end of a run.

| seeds read | cause | fix |
| --- | --- | --- |
| 1698 and 10672 at 292d71b (the second in full) | Every replica that got the target promptly died. Another got it by catching up, took it for a second younger than it was, and died before its last call. A successor owned up to the last two epochs only. | 761d89f: an entry's echo bounds its age, and each allocation lists the open epochs. |
| 30358, 57031, 66818 and 83180, all that were left | The target lay 2 to 4 s at a paused coordinator that nobody replaced. It was then met within 4 s of when it seemed due. | 428efd8: a forward echoes the coordinator's clock. The simulation had also lacked the node's guard for direct offers, and now runs it. |

At 428efd8, 100,000 pool seeds broke nothing, in 442,000 elections, 17.4 million applied commands and 416,000 targets that called for a notice. For
42,600 of those no replica was there to send it in time, so it was only checked to come at all. 100,000 seeds of the log alone, with 3, 4 and 5
replicas, broke nothing at 761d89f. Each run took about 90 s on seven machines of 8 vCPU. Another 100,000 pool seeds, from 100,000 on, broke nothing at 551eb8e, and
100,000 from 200,000 on nothing at 2c43651.
