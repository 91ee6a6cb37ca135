# What a small pool costs

**Problem.** `thousand-pools` (1,000 pools of 200 real units, six nodes) took 16 cores, delivered 92% and had a warm p99 of 365 ms. The aims were 4, 97% and 150 ms.
[Today's figures](../../docs/figures.md#a-thousand-pools) meet the last two, and **miss the first by more than twice**. At faee0f06 it took 11.7 cores with a median dispatch of 76 ms, against 10.7 and 74 at d09c1768 on another day. This page has all but the planner's and the compiler's part.
Most of the gain in delivery is the [rehearsal's](rehearsal.md): 680 of 736 misses in a calm drill were in its first 12 scored seconds.

| whole recipe, one run each on a quiet machine, with all others' changes | cores | warm ns a unit-second | delivered | warm p99 | pools spared by the kill, and by the cut |
| --- | --: | --: | --: | --: | --: |
| 5d47419f | 10.2 | 48,800 | 98.54% | 138 ms | 798, 806 |
| 50b919fa, with the mends for a lost site | 9.6 | 46,000 | 98.75% | 102 ms | 921, 822 |

## Events and their floor

| in a pool-second, over three replicas | count | floor, µs |
| --- | --: | --: |
| messages from units: 8 clouds, 3 buckets, 2 holders. Each has 1.3 reports | 384 | 190, at four waits for memory |
| reports to decode | 780 | 80 |
| messages to units | 44 | 100, for 4 writes |
| ticks, and summaries | 7.5, 15 | 220 |
| revisions, entries of records, notices | 1.9, 1.25, 0.55 | 300 |
| bytes allocated | 1.2 million | |

The counts are from a drill's metrics and history, and the floors are estimates. They add up to 900 µs, where all but planner and compiler took about 9,500 at the start, and 5,800 after this.
A replica's state is cold at each visit, so nearly all is waiting for memory. The profile is flat: only socket writes and collections are above 3%.

## What each change gained

µs a pool-second in the change's own frames. 250 pools on three nodes with no fault, one run each, on a shared machine where unchanged code moved by a quarter between runs.
So only large ratios mean anything. No change was timed alone on a quiet machine.

| change | before | after |
| --- | --: | --: |
| The timer knows its next deadline, and the lookout keeps its list | 277 | 79 |
| Writes to units in rounds of 10 ms, for clouds alone | 567 | 492 |
| In rounds of 20 ms, for all clients | 492 | 319 |
| The inbox keeps small messages end to end, in four arrays | 231 | 257 |
| In one array, and a link remembers its inbox: from the session to the replica | 397 | 193 |
| A small pool's rows are fetched once a tick, and not for each message | 220 | 103 |
| Only a cloud's newest heartbeat is relayed, and batches are flat: summaries, sent and parsed | 328 | 308 |
| The ledger reads its entries only when a cut may be due. It grew for five minutes | 58 | 0 |
| The hour's mean target is a running sum. It grew for an hour, and this is after a minute | 20 | 0 |
| Small records are copied into their frames | 68 | 39 |
| A tick's entries share one request and one append: Raft's handlers and syncs | 591 | 358 |
| A loop's queue and its claim are one word | 120 | 62 |
| `Pace`: routine writes wait, and a target hurries the node. Stages `socket calls`, `waking`, `socket loops`, `peers`. The later run had faults | 1,740 | 1,340 |

Three were measured only before. Noting a cloud's last word took 134, for a box stored in an old map. In overload, a file of warnings for each pool took 720.
And two nodes that started with 500 logs each spent 38 CPU-seconds in one `Arrays.fill`, after which 167 targets were missed. Without it, 16 were. On eight cores that loop took a thirtieth as long for each log, so the likely cause is threads that share its profile counters.

`Pace` costs a routine revision some tens of milliseconds. It gains little where pools' targets are not due together, since the node then always hurries.

## A lost site

The drill now scores each fault of nodes. A pool should lose at most one target, and nine in ten none. **Only the second is met, and only when the site is killed.** The score counts every miss in the 25 s or so, and 0.7% of targets are missed with no fault, often several in a row.

| cause | how it showed | done |
| --- | --- | --- |
| With ticks of 400 ms, rounds of renewals are 800 ms apart, and holds allowed for 500 | In a test, holds had 1,190 ms left at their renewal, and not 1,500 | They look 300 ms further ahead. In the lab, 240 failovers cost 9 targets for 12, and 17 for 26 with elections 1.1 s slower. Holds are that much longer, so a trip is covered later; that was not measured. |
| A successor noticed its election at its next tick or summary | By reading | It takes over at once. |
| Making a planner takes 12 ms for a pool, and a third of all pools need one together | Of ten pools that missed a target, seven had their commands over 0.7 s after it | Left. |
| When the second site is cut off it leads 486 pools, since the first has not had its own back. Their successors include nodes that started 30 s before | Of 243 pools that were commanded within 1.2 s of the target, 4 missed it or the next. Of the other 243, 164 did. In all four that were looked at, the successor had been restarted, so its code for a takeover was probably cold | Left. |
| Revision 0 must allocate within the band, so it cuts the extra that weak units need. The next revision restores that 600 ms later, where short ticks take 200 | A dip of 3% after each target, in a lab's trace | Left. The lab misses as many with short ticks: 45 against 41 of 7,000. |

## Not built

| option | why |
| --- | --- |
| Summaries by node, and no tick for an idle follower | No follower is idle. It holds links, and each of its summaries carries reports. |
| Records and notices inside a revision's entry | A shared request and append gain most of that, with no new format. |
| Short ticks for 3 s after an election | 9 targets for 12 in the lab, at four times the ticks just when cores are scarce. |
| One bucket for a small pool, or clouds that report to one holder | Each would about halve the messages from units, and is the next large step. The first changes stored layouts, and the second the unit protocol. |
| Followers that keep relays unread until they are elected | About 200 µs. They count open records and closed links from them. |
