# Shards with logs of their own

## The problem

Every replica followed every unit of its pool, on at most two threads. One calm pool of 1,000,000 on three nodes of 8 vCPU delivered 30% with
half the cores idle, and more machines did nothing for it. Markets fix the number of pools, so the fleet can only grow inside them.

## What a shard is

| design | verdict |
| --- | --- |
| One log, with units followed on several threads | Not built. It ends at one machine, and the planner's pool-wide state would need locks or merging. |
| The coordinator steers the shards' tiers, with one optimiser over all | Not built. Every correction would take two commits and a hop, and shards are so alike that the optimum is to split evenly anyway. |
| **A shard is a pool whose target is its share** | Built. It is the same replica, planner, ledger and catalog row, so placement, moves, the restart rule and sealing needed nothing new. |

The coordinator's side turned out small. It asks only six things of a planner (aim, plan, revise, outlook, standing, figures), so a class that answers
them from sums left intake, dating, notices and the watch for lapses as they were. Bands add up because a shard's `sold_w` is its part of the pool's.

A small pool shares its log with its only shard. The other way costs a second commit and a hop for every target: drills of 4,000 to 5,000 units in five
shards had a median dispatch of 30 to 45 ms on a busy machine. It would also have made every pool of 0.3.0 a migration.

## Slots

Agents take their slot modulo a count, and planners index arrays by slot. So a shard owns one remainder and knows its units by the quotient, which needs no table.
Reports are renumbered once, by patching the bytes: a smaller varint fits in a larger one's place.

The count is prime. Doubling would have been simpler to split, but a fleet that is listed maker by maker in turn, with eight makers, would give each of 16
shards a single maker, and an outage would then blind whole shards. A fixed 47 buckets for every sharded pool was the other option. It costs a pool of 200,000 nine times as many
batches from each cloud, and a table of local slots.

No node lists a whole pool, so none can answer every `Hello`. Sending a unit from node to node would take tens of tries on 60 nodes. An index in the catalog would stop
admissions whenever the catalog is down. A node therefore gathers the names that it lacks for 100 ms, and asks one replica of each shard.

## The fence

A grant is the fence's own trick one level up: an echo of the shard leader's clock plus a window. The echoes need not be in the log, since a successor only has to know
that an entry had grants, and how long they were. Holders needed no change. The leader cuts `fence_ms` to what is left, and their echoes are older than that moment.

The model holds in 1,878,800 states and fails without each of eight safeguards. With both shards under the old token it did not finish in 50 s, so the second shard only stands
for "some other shard that the successor reaches first", which is all that resuming shard by shard needs.

The price is a window of 1.1 to 1.4 s in place of 1.5. A failover at first waited a whole grant, which [a close](shard-faults.md) has mended.

## Splitting a running pool

| design | verdict |
| --- | --- |
| Switch all units to a new set of shards at one epoch | Not built. Every unit relinks at once, into planners that know nothing. |
| Feed the child all reports first, and hand over with setpoints in force | Not built. It needs both logs on the same nodes, and a proof that spans two planners. |
| **Take one child's units to zero, wait out every hold, then give them to the child** | Built. Nothing rests on timing between two logs. The pool is without an eleventh of its units at a time, for about 20 s. |

The first drill (3,000 units into four shards, on a busy machine) kept all promises and missed 2 of 45 targets, with a notice at each of the four takeovers. The child got its
whole share at once, and its planner knew no unit's response. A shard's weight now grows from nothing over 10 s, also after it was lost.
The same drill then missed 1 of 45, but takeovers still drew notices. [The causes](shard-faults.md#splits) were others.

A late record could have been stored by the child and joined by readers. But the parent may have stored it already without its receipt getting through, so readers would need to
merge and drop copies across chains. Passing it back keeps every chain whole by itself.

## What the seeded simulation found

- We had assumed that a planner never commands a retired unit. It does: it sends a zero to one that reports a setpoint. A parent that still heard a moved unit, through a node with
  an old directory, zeroed the child's setpoints, and counted their power too. Two runs in three failed. A log now drops such commands and reports itself, whatever its planner wants.
- A successor that had a target only from a snapshot answered a retry with `accepted`, knowing nothing of the shards. It now logs a notice first.

A drill added one: a replica that had just started took shards that it had not heard yet for lost, and said `short`. Only a coordinator knows that a shard has no grant.

## Measured, and not

Every run was on one 32-core machine that other work kept at a load of 35 to 130.

| run | delivered | promises |
| --- | --- | --- |
| 4,000 units in 5 shards, calm | 100%, dispatch p99 53 ms | 1 to 3 kept; the export could not read shards yet |
| 5,000 in 5 shards on 5 nodes: the coordinator killed, paused and cut off, a maker outage, two nodes cut off with their units | 93.3%, no silent miss | kept |
| 44,000 in 11 shards, calm, three scored targets | 100% | kept |
| 400,000 in 11 shards on 3 nodes, twice | 10% and 0% | kept |

The last row had a few cores for all its nodes and simulators, which fell up to 9.5 s behind the clock, and only a third of the units counted as answering. It shows that enrolment,
admission and the export work at that size, and nothing of capacity. **No pool large enough to be split by default has been timed on a quiet machine, or on separate ones.**

The limit of 150,000 comes from the runs of 0.3.0, in which 136,000 was the largest pool that never missed on separate machines.

One seed of 500 said `met` of a target that was missed by 110 W. The sum was right, but a shard of two units had proved 0 W for one that reported 435 W. The likely cause was
a meter with no noise that the planner took for a noisy or slow one, which has been mended. That is not confirmed, since the seed now takes another course.

## On a quiet machine

At a load of over 100, one pool of 400,000 delivered 0 to 10%, and one of 200,000 nothing. That left open whether shards should be the default at all. On a quiet machine of 32 cores,
[three runs](../../docs/figures.md#speed-and-cost) gave 100% each, against 20 to 50% in one log. So they stay on. They took 2.7 times the CPU, which has not been profiled: one log is bound by its thread and
sheds reports, and a run of 30 s is mostly compiling.
