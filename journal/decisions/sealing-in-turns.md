# Sealing and settling in turns

## The problem

All small pools [were sealed at once, and settled at once](../bugs/G400-all-pools-sealed-at-once.md), and starved replicas [made files twice](../bugs/G401-a-segment-made-twice.md).

## When a segment ends

| option | outcome |
| --- | --- |
| A random age for each segment, from half of the limit up | It needs 28% more segments for ever. |
| A random age for the first only | A restart or a spell of strain brings all together again. |
| A mark every 288 s for each log, placed by its name | It keeps no state. But a segment that began just before a mark would be tiny. |
| **The same, and such a segment ends midway to the next mark** | Chosen. Each log is on its own mark by its second cut. No segment lasts under 96 s or over five minutes. |

A pool is settled in the 30 s before its mark. A delay of its own would have spread the work as well, but a page waits for the next cut, so it would have come up to five minutes later.

## Under strain

| work | what it does | its bound |
| --- | --- | --- |
| A cut | waits, and then comes at the log's own moment in the minute after the relief | four times the size or age, and half of the node's share of memory |
| The check of a file | goes to a follower that is not strained, if there is one | |
| Settling | waits for the pool's next mark, or pauses before its next segment | an hour |
| Scrubbing | reads a segment in 30 s, not one a second | |

**A segment that is cut is still finished under strain.** In `overload` that took 8% of a starved node through the squeeze, at 6758fb4c9.
To hold every step back while strained, as the sweep's trial did, would also hold back the seals that backups wait for and that free memory. A rest between blocks, for cuts that nobody asked for, was not tried.

## Measured

Three real nodes ran 15,000 real units in 60 pools for 14 minutes, and were starved for about the first four. These are cores of all three nodes, as means over 10 s.

| period | archive threads | settlers | all else |
| --- | --- | --- | --- |
| Starved, from 100 s on | 0, but for one segment | 0 | 1.2 to 1.4 |
| The minute after the stage ended, with all 60 cuts | 0.04 to 0.09 | 0 | 1.0 to 1.2 |
| The five minutes after a quarter-hour was ripe | at most 0.05 | at most 0.10 | 0.8 to 1.1 |

All 60 pools had their page within nine and a half minutes of the quarter-hour's end. The old code was not run on this fleet. On the sweep's, four times as large, each burst had been as large as all other work.

A pool whose first entries wait for a revision has two opinions of its segment's age, so its coordinator may look through that segment each second for two minutes. That was 0.2% of a node in a run of 330 s, and ends with the first seal.
