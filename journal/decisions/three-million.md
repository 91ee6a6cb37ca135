# Towards three million, in shards

## The problem

No pool with shards had run on separate machines, or been profiled. The aims were 800,000 units on one machine of 32 cores, one pool of 1,000,000 on three
nodes of 8 vCPU, and 3,000,000 on 60 nodes of 2 vCPU. **None of them was reached.** This page has every run, and what limited it.

All runs followed PJM RegD into full activation on the ideal fleet unless a row says otherwise, and were scored by `tidewell check`. Each figure is of one run, on shared AMD EPYC hosts whose speed
varies by up to twice. Separate machines had TLS and a tunnelled network, which took a fifth of a busy node's CPU and is not in its cost. They allow 20,000 open
files, so fewer than the usual 5% of units had links of their own where the tables say so.

## One calm pool on three nodes

90 s, with 2% direct units, and 5% in the first row. All five promises held in each.

| units | vCPU of a node | code | delivered | dispatch: median, p99 | units for each busy core |
| --- | --- | --- | --- | --- | --- |
| 160,000, for 30 s | 8 | 30fed920 | 100% | 52, 75 ms | 37,900 |
| 1,000,000 | 8 | 30fed920, with `-Xmx20g` | 15% | 2.1, 23 s | 62,700 |
| 1,000,000 | 8 | with a young generation that grows (2004a262) | 35% | 2.4, 28 s | 58,800 |
| 1,000,000 | 8 | 1a8dbb7a, less a few commits to the planner | 75% | 0.36, 3.0 s | 66,000 |
| 250,000 | 2 | the same | 52.5% | 1.0, 3.3 s | 69,100 |

The last two rows have the same shape. Cold code makes the first 15 to 25 s slow, and the small nodes miss targets for it. Then dispatch takes 60 to 250 ms, until
full activation fills the machines and nearly every target is missed. So cost and p99 do not grow from 250,000 to 1,000,000, but both are those of full machines.

## Twelve pools on 32 cores

12 nodes and all simulators on one machine, for 120 s: a maker silent for 20 s, the largest pool's coordinator killed, a node paused, and one cut off.
The largest pool has three quarters of the units. "Withheld" is the CPU time that the host kept back.

| units | code | delivered: all, largest pool | median dispatch | units for each core | simulators' lag | withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 800,000 | 97486ad5 | 86.2, 65%, and **promise 4 broken** | 81 ms | 46,000 | 64 s | 104 s |
| 800,000 | nodes under `nice`, followers keep skimming (96055b2d) | 81.7, 55% | 162 ms | 48,600 | 1.5 s | 242 s |
| 800,000 | half the reports under strain (7c5ed81d), twice | 89.1, 64%; 82.6, 56% | 72, 117 ms | 46,300, 45,500 | 0.3, 0.6 s | 30, 165 s |
| 800,000 | shorter collections (4745e262) | 82.7, 56% | 97 ms | 45,300 | 0.4 s | 171 s |
| 800,000 | a leader's rests (1a8dbb7a), with the estimator's part of f40b2a66 | 76.4, 31% | 225 ms | 48,900 | 0.6 s | 666 s |
| 500,000 | 30c89256 | 99.2, 98.2% | 25 ms | 44,700 | 0.2 s | 70 s |

At 800,000 the machine is full: at full activation the simulators take 10 to 12 cores, and the nodes get 16 to 20 and want more. Nearly all misses come from then on.
In the first row the units still held 4.8 million records when the drill gave up, because their simulators were a minute behind. At 500,000, p99 was 217 ms away from
faults and 480 ms in them. The largest pool alone had a median of 57 ms, and 775 ms at worst.

## Three sites, 20 ms apart

| units, largest pool | nodes | direct | code | faults | delivered: all, largest pool | median dispatch | units for each core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300,000, 200,000 | 6 of 2 vCPU | 5% | 2004a262 | all | 59.9%, and 7.7% in the worst pool, and **promise 4 broken** | 724 ms | 45,900 |
| the same | | 5% | 4195cb19 | a maker | stopped: 60% of the largest pool was unlinked at the start | | |
| the same | | 0.5% | 4195cb19 | a maker | 93.2, 64% | 105 ms | 43,400 |
| 450,000, 300,000 | 3 of 8 vCPU | 0.5% | 30c89256 | all | 100, 100% | 53 ms | 63,700 |
| the same, the real fleet | | 0.5% | e4f7b745 | none, 70 s | 97.2, 100% | 57 ms | 54,200 |
| 1,350,000, 900,000 | 27 of 2 vCPU | 0.5% | e4f7b745 | all | 96.8, 81% | 58 ms | 63,100 |

"All" is a maker silent for 20 s, power lost at coordinators and shard leaders, a node paused for 8 s, and a site cut off for 16 s at full activation, from the units too.
In the first row, units that never got a link back still held 2,375 records. With 450,000, p99 was 120 ms away from faults and 483 ms in them, and the largest pool's
worst was 901 ms. Its coordinator was lost with the site there, not by power.

On the real fleet all misses were of the second pool: 69,655 units in one log, with a p99 of 1.4 s against the largest pool's 369 ms. It was not profiled.

**The run of 3,000,000 was not made**, since 60 machines could not be had. The last row is 45% of it, with as many units for each node. All five promises held, with no silent miss. The largest pool missed nothing
through the maker's outage and the loss of power at its coordinator and at four shard leaders. It missed 14 of its last 15 targets, from 10 s into full activation, which was before the site was cut off.
Some nodes were then at 100%. Its dispatch took 100 to 240 ms when calm, and 2.5 s at worst. Over all pools p99 was 1.2 s away from faults, and 2.1 s in them.
**Stray power reached 29%** in the wind-down, and its cause was not looked for. No pool of 2,000,000 has run.

## What was wrong

| found | change | what it gave |
| --- | --- | --- |
| With 128 MB of young generation, a node of 1,000,000 paused 35 ms in every 170. It could not start in the default heap. | A fifth of the heap, and no limit of 4 GB. | Pauses fell from 20% of the time to 5%. |
| One node wrote a pool's whole export for every simulator, and one thread checked it. | Shard by shard, from the shards' own nodes. | 50 s for 1,000,000, from 125 to 230 s. Keep-alives made the table 40% smaller meanwhile. |
| A TLS storm never ended. The backlog was longer than a client's patience, so a handshake began just before its client left: 83% of the work was in first steps. Peers waited in the same queue, for up to 50 s. | A queue for each port: begun ones first, then the newest. | First and second steps balance. A handshake still costs about 9 ms on such a node, so 15,000 direct units need minutes. |
| Newest first put each cloud into a lottery with thousands of single units. | A cloud says so by ALPN, and goes first. | Not measured in a storm. |
| The system shares cores by thread, and the nodes have ten times as many as the simulators. | `nice` for the nodes of a large drill. | A lag of 1.5 s at most, and a whole record. |
| Reports were half of a node's work. | [A slower pace](report-pace.md) from 150,000 units. | With skimming followers, a node's traffic fell by a quarter. |

## Overload feeds itself

A full node does not just run late. These loops were found, and each was cut:

- A leader's gap of 280 ms made both followers read every report for 5 s. A shard's followers now wait for an election.
- Dropped reports made units look absent. A leader whose ticks run late now asks for half as many (`Strain`).
- Absent units changed the shares at every grant, each change cost a whole plan, and plans left no time to read reports. A strained leader now rests between them.
  Its shards then heard 57% of their units on average, against 26 and 40% before.
- Late reports made the estimator take ideal inverters for ringing ones, whose forecast took a tenth of the CPU (f40b2a66).

**These cuts did not save a single full machine**, and the hosts' noise is larger than any gain that they may have. They stay because they change little on a machine with room. What is left
is elections: shards changed leader up to five times in a run, probably after collections, which take up to 0.9 s on a starved node.

## What failed

Bounding pauses at 50 ms, promoting at once and 16 collector threads (4745e262) cut the longest pause to 0.6 s, but not the time in pauses or the misses. Refining then cost the simulators
half a core for each 330,000 units. It was taken back.

We had suspected the two threads each for MQTT and for peers. Neither was ever over a quarter busy.

Native cryptography was not tried. Signatures and key exchange are under 60% of a handshake, so it would about halve the cost, not end the storm.

## Next

1. Full activation, when every unit is loaded. Reports are a quarter of a node there, ticks a fifth, sealing on all three replicas up to a tenth.
2. Links of their own: 5% of the units took about 5 of the 32 cores, in nodes and simulators together.
3. Cold code. The paths of a command and of a record first run at the first target.
4. Elections that a starved node should not call.
