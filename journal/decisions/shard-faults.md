# Sharded pools under faults, splits and wind-downs

## The problem

One drill of a sharded pool had given 93%, a failover always waited 1.5 s, a live split missed targets, and the audit saw sharded pools swing past zero.
Each trial took three minutes on real processes, so the lab first learned shards and splits (`--shards`, `--split-at`).

## Most of the gap was size

| `real-sharp` in the lab, at cce1be9f | delivered | overshoot | stray |
| --- | --- | --- | --- |
| 5,000 units in one log, 2 seeds | 97.3% | 3.9% | 0.2% |
| 5,000 in five shards, 2 seeds | 93.6% | 12.9% | 1.9% |
| 1,000 in one log, 8 seeds | 90.7% | 11.8% | 2.4% |

We had taken the second row for a fault of sharing. But five shards did better than one log of their size. A planner of 1,000 real units has about 70 quick ones, and no other
shard's can help it. Shards that a pool gets by its size have 30,000 units or more, so nothing was built for this.

On real processes, `real-three-failures` with 5,000 units gave 96.4% both in one log and in five shards (30c89256, one run each). Notices stayed higher with shards, 49% against 36%.
A shard's last proof is a tick older than the pool's last call, and the sum ends with the oldest of them. That is the likely cause, and it is open.

**Evidence about a maker is not pooled**, though the design asked for it. A shard needs eight missed reports to call a maker quiet, and hears its cloud's heartbeats itself.
At 30,000 units the smallest maker's eight are due within milliseconds, and pooling would add two hops. Even at 1,000 a shard, `maker-outage` gave 100% and `share-trip` 95.5%, both as in one log.

**A shard was no failure domain.** The reserve covered 15% of the units at random, which is less than one shard of five, and firm power allowed only for makers. Both now count it.
One of seven shards, lost whole for 15 s at full activation, cost no target in two seeds. All those targets are `unconfirmed`.

## A failover

| design | verdict |
| --- | --- |
| Shorter grants late in a period | Not built. A grant is 0.4 s old when the next comes, and must leave a window of 0.5 s. So the wait would stay above 0.9 s. |
| Every shard commits a close | Not built. It adds a commit, and a kind of entry that older nodes refuse. |
| **Each shard's leader promises a close, for its term** | Built. The pool's log names the term that each grant is for, so a promise from that term or a later one covers all. |

The model holds in 5,645,562 states, and fails without each of twelve safeguards. Four are new: a closed grant stays closed, the answer's term, the leader's own windows, and its predecessors'.

A close alone would have gained little. An orphaned shard went on steering, and took a late target for an operator with no beat, so it opened whole windows. It now opens none
until the coordinator is heard again, or for 0.7 s.

| real processes, 5,000 units in five shards | delivered | dispatch p99 | notices |
| --- | --- | --- | --- |
| six kills, pauses and partitions of coordinators and shard leaders, at 30fed920 | 100% | 1,604 ms | 6.7% |
| the same at d2161c0b | 100% | 462 ms | 5.0% |
| three sites at full activation: a maker outage, two sites cut off and one killed in turn, a paused coordinator, slow links | 100% | 1,091 ms | 10.5% |

In the last row two failovers waited out whole windows of 1.1 s. We take that for the rule that keeps windows whole for 10 s after slow commands or reports, but did not confirm it.

With closes, the seeds needed 485 runs to catch an unclipped window. Half of them now lose every close.

## Slow links

A grant got the same allowance as a window, though it crosses the links four times before it is used. Each shard now measures what is spent, and asks for that much more.
At a round trip of 0.8 s the path of an answer takes 3.2 s through a follower, and the node gave up at 2.4 s. It now waits, and no renewal is proposed while a forwarded target may be on its way.

| lab, 1,500 units, sharp, 2 seeds | one log | three shards |
| --- | --- | --- |
| round trip of 0.2 s | 100% | 100% |
| 0.4 s | 100% | 94% |
| 0.8 s | 88%, 5% notices | 88%, 43% notices |

The second commit and its hop remain the price of shards.

## Splits

We had blamed the child's ignorance of its units. Handing it the parent's lessons changed no delivery (100% both ways, 4,400 real units, 2 seeds), and notices only from 43% to 40%. It was kept, being cheap. The causes were these:

- The parent lost its next child's units at once, just as the last child's share grew fastest. No planner sees the others' slow units, so the transients added up. Load is now shifted by a ramp beforehand.
- The pool's own log counted as a shard that had just come back, and began at zero with its first child. That child so got its whole share at once.
- A child's units counted as anything until they were heard, so every takeover drew a notice. It now proves that they were at rest.
- The parent kept its whole band while its children got theirs, so the setpoints of small targets did not sum.

| lab, a split near full activation | before | after |
| --- | --- | --- |
| into five, 2,200 to 3,300 units | 94% | 100% |
| into three, 600 units, 6 seeds | 96.3% (with the ramp alone) | 99.7% |

A handover takes 35 s for this, and not 20. On real processes a split into five, two drains and a rebalance of six nodes on three sites missed none of 110 targets.
That drill showed all five shards placed on the three nodes that did not hold the parent, whose units still counted there. A cluster of 0.3.0 was also upgraded in turn under the audit's load, and its pools
then split into three. 57 checks were kept. One notice stream was silent for 1.3 s, on two busy cores.

## Winding down

The audit had seen it only with shards, but a shard there has 40 units, and one log of 120 strayed as far. Slow and quick units stand loaded against each other after a jump. They were let go in one step,
nothing could push back, and the last pairs were left to expire in any order.

| worst of 50 seeds, 120 units in three shards, past zero | ideal | real |
| --- | --- | --- |
| as it was | 3.6% | 6.3% |
| slow opposed tiers let go evenly | 4.1% | 5.5% |
| the usual steering through the ramp | 14% | 20% |
| the quickest tier catches what would stray | 1.3% | 3.6% |
| the same, and all are tapered to zero in the last 3 s (725c7b40) | 0.8% | 6.2% |

Taking both sides off evenly, and catching beyond the last target too, then halved the runs over 1% after a jump to near zero: from 13 to 7 of 24, with 120 real units. The worst is still 4%.
One unit of 200 kW is 40% of such a pool's sold power, and a unit in its command gap can only stop. **The aim of 1% is missed for pools that small.**

## The seeded simulation

It now has the catalog's own handover, and the real ledger in one run of eight. Moves had been there all along, and are now counted. Its recovery check had been eased to one steady target that is proved,
since eight meters cannot prove most. It now also needs true power to reach three moving targets in a row. `LogWorld`'s set-up had been given 5 s for its new slow links: it has 2 s again, and ten trips more on those.
None of 2,700 fresh seeds with shards failed (1,500 at 3b1c0395, and 1,200 at 26a717d1).
