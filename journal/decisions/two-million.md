# Two million units

## The runs

200 pools with the largest at 250,000 units, on 101 virtual machines with TLS: 40 nodes of 8 vCPU, 60 simulators of 3, and an operator.
150 s of PJM RegD, with a maker outage, then a power loss at the largest pool's coordinator, a paused node and a cut-off node.

| | first run, 42b3ea2 | second run, c38b322 |
| --- | --- | --- |
| delivered | 98.1% | 99.5% |
| pools with no miss | about half | 199 |
| the pool of 250,000 | 26% | 1.4% |
| silent misses | 16 | 0 |
| promises | 3 and 4 scored broken | all five kept |
| units for each busy core | 29,300 | 31,500 |

## What the first run found

- Only 7 of 60 simulators ever linked all their units, because a node accepted 50 connections a second. One never drained, which is
  the likely reason that 27 revisions each lacked a record or so at the export.
- All 16 silent misses were of the target at 10 s. The operator's client was cold and had 200 pools to connect for. It wrote `age_ms`
  before its TLS handshake, so targets claimed to be seconds younger than they were. It now writes it with the body, and got 8 vCPU instead of 4.

## What limits it

**One thread for each pool.** In the first run the largest pool's thread was at 97% of a core, on a machine with cores idle. The pool of
136,000 missed nothing in the second. We had counted 330,000 reports a second on a holder as 5% of a core, from the cost of parsing
alone. Following a unit costs far more than parsing its report, and every replica follows every unit.

The second run's largest pool was not profiled, and why it did worse than in the first is not known. All its units were linked that time,
so its thread had more to do. Its delivery records also differ from true power by 14%, which would follow from setpoints running out
all the time, since a unit's fall to zero is in no record.

The most promising design is to follow units on a thread for each shard, and to hand the planner sums and flat rows. Only the split needs
the whole pool, and that is under a tenth of the work. That guess was wrong: see [large pools](large-pools.md).

## What could not be measured

Dispatch latency spans two machines' clocks. Its median came out at -20 ms, so the offsets were larger than the latency, and the p99 of
37 ms means only "well under 500 ms for 199 pools". The largest pool has 0.5% of the targets, so a p99 does not see it.

The checker's summaries were meant to be small. The one that held the largest pool's export was 75 MB, and the others under 3 MB.
[The checker](checker.md) has since been changed for both.

## The third run

At 3f47274, on 9 nodes of 8 vCPU and 31 of 5, with measured clock offsets, and the same faults.

| | measured |
| --- | --- |
| delivered | 99.68%, and 99.7% in the calm part. 197 pools missed nothing, and two missed one target |
| the pool of 250,000 | 38%: see [large pools](large-pools.md#it-was-not-enough-on-separate-machines) |
| dispatch latency | median 41 ms, p99 119 ms away from faults and 118 in them |
| units for each busy core | 27,500 |
| promise 3 | **broken** 9 times. The five that the checker printed are all of the very first target |
| promise 4 | **broken** for 1,120 rows. Units of the largest pool still held 79,721 records when the drill gave up waiting |

The operator's client opened 2,560 TLS connections one second before the first target, and was starved for five. In the two cases that were
read, the target was proposed over 3 s after it was due, and its notice arrived 0.5 and 0.9 s late. An earlier start of this run failed because three machines did not get the release.

## The fourth and fifth runs

Between the third run and these came [the mended collector](memory.md#the-cure-cost-a-third-of-a-large-node), [a Raft that stays calm under load](raft-under-load.md),
[cheaper surveys](planner-cost.md), [relaying once](relaying-once.md), and an operator's client that warms up on offers which no node can accept. They
were not tried apart, so it is not known which of them saved the largest pool.

The nodes were smaller than before: 9 of 8 vCPU and 31 of 4. Each run had its own fleet and 180 s of PJM RegD. A maker fell silent for 25 s. Then a node that held
the largest pool lost power for 18 s, one of the second pool was paused for 10 s, and one of the third was cut off from the other nodes for 15 s.

| | fourth, 398fb76 | fifth, 0f5d2f7 |
| --- | --- | --- |
| targets missed, of 17,000 | 1 | 3 |
| the pool of 250,000 | 100% | 100% |
| dispatch latency: median, p99 | 18, 39 ms | 21, 44 ms |
| units for each busy core | 72,200 | 68,100 |
| the largest node's memory | 1.8 GB | 2.4 GB |
| promises | all five kept | all five kept |

All four misses were of small pools, at the first target after the maker fell silent. Each target was reached, and power was outside the corridor for 0.1 s at most.
The fifth run's signal asked more moves of the largest pool, going by its nodes' disks, which held nearly twice as much.

A unit costs less here than at 60,000, since the pools are twice as large on average and their fixed cost is shared by more.
