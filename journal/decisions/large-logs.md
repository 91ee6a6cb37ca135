# Large logs on a busy node

**Problem.** [At full size](where-the-time-goes.md) the largest pool delivered 54%, and all pools together 97%. Its shards on one slow machine were 1 to 3 s late, beside small pools that were on time.

**How it was traced.** A third of the size has the same load on each node: 500,000 units in 333 pools, the largest with 170,000, on three nodes of 8 vCPU, with the faults of `whole-target` and seed 9831.
[A patch](../patches/loop-times.patch) on cf42e2aa printed each large log's running and waiting times every 2 s, and had the switches below.

A shard's leader proposed within 1 ms of its grant, and its plan took 2 to 10 ms in calm. So neither grants nor plans were the cause.
A large log does its routine work in 50 to 60 slices a second, and each slice went to the back of a queue of 345 small pools' ticks.
In a takeover that queue was about 100 ms long. The replay, in slices of 10 ms, then got 10 to 20% of a core, and needed 5 to 8 s for 1.3 s of work.

## Options

One run each, in this order, on the same machines. The hosts kept back more cores in the second, which makes it look worse than it is.

| | as it was | **arrears** | arrears, and shards of 12,000 units |
| --- | --- | --- | --- |
| Cores that the hosts kept back from the median node in the pause and in the kill | 0.2, 0.1 | 2.3, 2.1 | 0.8, 0.5 |
| Delivered, % | 98.30 | **98.53** | 97.71 |
| In the worst pool, % | 87.4 | **91.6** | 82.1 |
| The four largest pools' misses for the pause | 4, 0, 0, 3 | **0, 0, 0, 0** | 2, 2, 2, 2 |
| The same for the kill | 7, 8, 0, 5 | **7, 5, 0, 1** | 6, 7, 5, 6 |
| The last takeover after the pause and after the kill, s | 6.1, 8.9 | **2.9**, 5.3 | 6.9, **4.3** |
| Dispatch p99 away from faults, ms | **205** | 310 | 213 |

**Arrears.** A loop's next slice counts as overdue by the time that the loop has lately waited, up to 150 ms, and that fades by a quarter of the time that passes.
So a large log gets four fifths of a core while other jobs are less than 150 ms late. Beyond that all take turns as before. Targets and commits still go first.
The price is that the small pools' ticks now show a node's true load, so it sheds work sooner.

**Arrears hurt a starved node.** With half the CPU, `overload` delivered 24% in the fault with them, and 51% without, in one run each on three cores.
So a process that has too little processor time for a routine job on each core gives none. With that rule two runs delivered 32% and 0.5%, the second on a machine that was twice overloaded, with a third of the ration. So its gain is not settled, and it was not run at full size.

**Smaller shards gained nothing.** The work of a takeover is the same in all, and every large pool then has a shard on the lost node. The size stays at 43,000.

**Not built:** a priority by a log's size. It would starve the small pools of a node with more large logs than cores.

## Wrong guesses

- That a shard filled its thread. In calm it used a sixth of a core, and at most a third.
- That [heirs](heirs.md) should even out the survivors' loads. A node that led nothing then took all 172 logs at once.

## A replay goes before ticks

Arrears end where ticks are 150 ms late, which is just when a node takes over a site's logs. At full size five of the largest pool's ten lost shards then needed 4 to 5 s, and it missed 3 and 6 targets.
A large log's replay now queues with the targets. In the next run eight such takeovers needed 1.5 to 2.2 s, and the pool missed nothing for the dead site.
Two others were on a machine whose host kept back half its cores, and needed 13 s: that queue was itself over 100 ms long, so they had a twelfth of a core each. A turn now lasts as long as it has waited, up to 100 ms.

## Turns go first too

One slow machine [cost the large pools a quarter of their targets](where-the-time-goes.md#one-slow-machine). Arrears help only routine slices. A loop's other tasks run in turns of 1 ms, each at the back of the queue.
On a node whose ticks were 300 ms late, a shard had about ten turns a second, and waited for 80% of the time. Its grants had run out when it came to them, and its reports lay behind them until its units seemed silent.

Each row is one run of a third of the size, for 150 s, with a pause and a kill. Node 0 was held to four cores, which is too few after a takeover. The machines were the same, but not what their hosts kept back.

| | delivered, % | misses of the ten largest pools | a shard's share of time waiting for a turn, with ticks 150 to 300 ms late | its first revision then, ms after the due time | node 0 shed revisions |
| --- | --- | --- | --- | --- | --- |
| Arrears alone | **98.8** | 35 | 0.43 | 422 | no |
| All routine work of large logs counts as a target's. The host kept back up to 2 cores. | 98.1 | 85 | 0.61 | 535 | no |
| [A head start of 500 ms in both queues](../patches/head-start-for-routine-work.patch), on ca0d6b9c, with no arrears | 81.8 | 9 | 0.06 | 89 | for about 45 s |
| The same with 150 ms | 95.0 | 48 | 0.21 | 121 | for about 10 s |
| **A head start of 500 ms for turns only**, with arrears and [the new heirs](heirs.md#a-slow-survivor) | 97.7 | **6** | **0.05** | **86** | for about 5 s |

**It is a trade.** The large logs' starving had been the node's way of shedding load, and it kept the small pools' ticks under 300 ms late. Once large logs have all that they need, those ticks pass 700 ms, and the node sheds revisions in every pool.
So routine work has no head start. The ten largest pools have 73% of the power, which decides between the first row and the last.

In the last row nine replays went first on one node, and half of its small logs' takeovers needed 1.8 s in place of 1.2. So a log now has no head start for 3 s after it has lost its leader. At full size they then needed 1.3 s.

**What is left.** On a cold node whose host kept back three cores, a shard no longer waited for turns, but its thread had only a quarter of a core. Its pool missed 11 targets.

## What was left before that

The largest pool still missed 7 targets for a dead site, where the aim is 1. Six replays of 35,000 units took 1.3 s of CPU each, and all ran on one node.
A node that sheds revisions also widens its fence to 3 s, which its successor must wait out.
