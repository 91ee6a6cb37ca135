# Followers that leave reports unread

**Problem.** Followers spend 40% of a large pool's loops, and each report is decoded up to three times. The aim was that only the leader decodes, as one half of doubling the units for a core.

**The aim is missed.** Reading reports is a small part of that 40%. The rest is applying the log and sending commands.

## The estimate

Shares of the nodes' CPU without the compilers, at a9617d78c. The first column is 44,000 real units in three pools on three nodes. The second is 30 s of calm in `whole-target` on nine machines.

| % | large pools | full size | of which followers, by their number |
| --- | --: | --: | --: |
| Reading units' sockets | 3.3 | 8.5 | half |
| Inboxes | 0.4 | 0.7 | half |
| Decoding | 2.4 | 3.5 | two thirds |
| A holder's checks, clock pairs and receipts | 2.3 | 3.1 | half |
| The feed: order, boots and open records | 2.7 | 4.7 | over half |
| Keeping reports for a takeover | 0.8 | 1.2 | all |
| Summaries, both ways | 2.1 | 3.1 | |
| The checkpoint | 1.2 | 0.6 | |
| Peers' sockets, for the log too | 8.9 | 4.7 | |
| **The whole way** | **24** | **30** | |

So followers' decoding, feed and keeping are **4 to 6%** of a node, and no design can gain more by them. Most of that cannot go:

- A holder must know each report's slot, boot and clock, since it vouches for it and fences its commands. Its receipts need the first listed record, which is 15 fields into 33.
- Every replica keeps each unit's last open record, for a reboot that may come hours later. That is a row for each report, whether it holds fields or bytes.
- A successor wants each unit's last three reports, so a follower must at least find out whose each is.

## The trial

[`unread-reports.patch`](../patches/unread-reports.patch) applies to 0651ec7fa. A follower reads a relayed report's first 8 fields, and one from its own links through field 18.
It keeps the rest of each unit's last report as bytes, and reads that if a reboot makes the open record count. Idle reports, which were 35%, and the first of each boot are read whole.

The measure is the lab's three replicas of 30,000 real units for 170 s, under the profiler. Builds ran side by side, one on each core, and gave the same scores.
Cores differed in speed by half, so samples are divided by those of the estimator, which did not change. Sockets and the checkpoint are left out. A tenth is about 1.8% of a node.

| | decoding | feed | keeping | the whole way |
| --- | --: | --: | --: | --: |
| Unchanged, twice | 0.21, 0.21 | 0.18, 0.18 | 0.07, 0.08 | 0.69, 0.71 |
| Followers leave reports unread | 0.19 | 0.26 | 0.09 | **0.76** |
| The same, with the places of unread bytes fetched ahead: the patch | 0.17 | 0.22 | 0.06 | 0.68 |
| Only the ring changed: its headers lie apart from the reports | 0.22 | 0.21 | 0.07 | 0.71 |
| The ceiling: followers drop all that they do not need as holders, and could not take over | 0.15 | 0.09 | 0 | 0.48 |

**The patch gains about 0.3% of a node, which is within the noise, and the ceiling is 4%.** We had guessed 2 to 3%. Decoding is a chain of cheap steps, and the rest is waiting for memory. Unread bytes take more lines than the fields that they replace.

It also costs something, so it was not taken:

- A holder no longer finds a fault in the unread part. The leader drops that batch, and the client is not told why.
- A report could state its slot twice, and be vouched for by the first and believed by the second. The patch refuses such a report.
- A follower's count of units with unstored records misses loaded units that it does not hold.
- A follower needs 128 bytes more for each unit.

## What was taken

| change | by itself |
| --- | --- |
| The checkpoint is renewed each minute, and not every 20 s | A third as many rounds in calm, once a replica has run for 80 s. By count that is 7 bytes a unit-second between nodes in place of 21, of about 115 in all. By the shares above it is 1 to 2% of the CPU, which was not timed. |
| A receipt waits up to 100 ms for a write that it can share | Writes with no command fell from 480 to 280 a second, and all writes to clients by 9% for each packet. Those writes are 5% of the CPU at full size. The two ways took turns of 4 s in one drill of 24,000 units in 60 pools. |
| The socket's thread no longer asks the pool for each message whether it is set aside, and thinning's rows are fetched ahead | Those two places had 0.3 and 0.5% at full size. The gain is too small to be timed. |

A loss or a jump still brings a round within 4 s, so a sharp signal saves nothing. A log with slow units stays at 20 s, since their lessons list commands, and a follower keeps only those of the last 30 s.

These are the gate's means from seed 101, with 60 s from the very start, which is rarer than what was taken:

| | runs | delivered, % | false alarms, % | `met`, % | unasked, % |
| --- | --: | --- | --- | --- | --- |
| `real-failovers`, `real-three-failures`, and four failovers in 260 s of a smooth or a high target: 20 s, then 60 s | 110 | 95.53, 95.61 | 1.49, 1.52 | 69.5, 69.6 | 0.02, 0.03 |
| A freeze, derating, drain or silence, and a kill 36 s later | 40 | 99.19, 99.19 | 0.16, 0.16 | 97.3, 97.2 | 0, 0 |

## What was not built

| option | at most | why not |
| --- | --- | --- |
| Followers keep whole batches, and read them only at a takeover | 4% | A successor would decode and feed about 185,000 reports more, which by estimate adds a sixth to a full shard's replay. Open records would need a pass anyway. |
| The leader logs the open record of a unit that falls silent | 1%, and it would allow the row above | A new kind of entry, on the path of pay. |
| The replica that holds no link gets reports only once the leader is silent | 60% of the bytes between nodes | It would need 90 MB at once on a node of the full size, and would lack the open records of silent units. |
| The unread part is checked a word at a time | nothing | It needs about as many instructions as decoding it. |
| Buffers for messages are used again | about 0.5% | They are 28% of what a node allocates, but collecting is under 3%, and copies mostly other things. |

## The floor

A report's way in the loops takes about 2.3 µs a unit-second at full size, against [a floor of 0.55](flat-rows.md#the-floor). Decoding is its largest part, at 2.3% of a node, and no other method has 0.6%.
Only fewer reports, or one holder in place of two, would halve it. The first [costs delivery](report-pace.md), and the second is why a lost node delays no command.
