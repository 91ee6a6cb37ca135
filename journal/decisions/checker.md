# A checker that adds up

## The problem

A drill of 500,000 units for 120 s leaves about 60 million rows in each of three tables, and promise 4 is a join over all
three. A drill of 2,000,000 units leaves them on a hundred machines. Two checkers, one for each case, would drift apart,
and the rarely run one would be the one that judges the largest claim.

## What was chosen

Every check works from a `Summary`, and summaries add. One machine makes one summary, many machines make many, and the
same code gives the verdicts. Nearly everything is either about one unit (order, rate, records), which one simulator
holds whole, or a sum or minimum by pool (power, arrivals, energy). Two things are neither.

**Fencing** spans simulators: a token heard in one fences the units of another. Each summary keeps, for each token, when it
was first heard and last applied. That decides the verdict exactly. Only the count of violations becomes a lower bound.

**The settlement** is on the nodes, and the commands are on the simulators.

| Option | Why, or why not |
| --- | --- |
| Copy the tables to one place | 2.3 GB gzipped at 500,000 units. |
| One digest of commands for each revision | Wrong. The settlement may rightly list commands that no unit saw, so the test is a subset, and a sum can only show equality. |
| A Bloom filter of the settlement | Shows a subset, but grows with the rows, and can pass a missing one. Not built. |
| Sum the rows that have a delivery, and list the rest | Built, and last in 0bfb345. The list was meant to grow with the faults and not with the fleet. But a pool that fails leaves most of its rows without a delivery, and its part was 75 MB. |
| Each simulator's machine fetches the settlement of its own pools | Chosen. Promise 4 is the same row-by-row code as on one machine, names the unit, and leaves only counts and five examples. |

The mistake was to look for a small summary of both sides, when one side can simply be asked for: the nodes serve any machine.
The price is that a pool is downloaded by every simulator that has a share of it. For 2,000,000 units on 60 simulators that is
2.8 times the settlement in all, and eight copies of the largest pool, spread over its three replicas.

What is left in a part is power, about 6 bytes a tick, and arrivals, about 14 bytes a revision. That fleet has 264 pairs of pool and
simulator, which comes to about 4.5 MB for 140 s, whatever goes wrong. The settlement that a simulator's machine fetches takes about
2.5 KB of disk for each unit of its pools and each minute.

**A missing part** was noticed only by luck, when its digests had a partner elsewhere. A part now carries its simulator's share, `I/N`.
The checker deals the fleet itself, so a simulator cannot hide a unit by leaving it out, and the merge wants each share once.

## Clocks

| Option | Why, or why not |
| --- | --- |
| Each simulator's machine reads the nodes' clocks | Two errors add up, and a status answer takes milliseconds. It also reads the machine's clock, where the history is on the simulator's own, which never steps. |
| Simulators adopt the operator's clock before the run | Power would line up too. But the history would no longer be on the writer's clock, and drift would go unseen. |
| The operator asks each simulator by UDP, and the checker corrects | Chosen. On a busy loopback the error was 0.3 ms, against up to 10 ms for nodes by their status. |

Reading only before and after the run cannot place a step, and a stepped node once made promise 5 look broken. So the best reading of
every 10 s is kept, and a time is corrected by the reading nearest to it on the same machine's clock.

On real processes with TLS (6,000 units, five nodes, three simulators and four faults, at aacbb7b) the merged `result.json` was byte for
byte that of the whole history, and the independent scorer gave the same scores. In another run the simulators' clocks were set
90, 150 and 200 ms behind. They were read as 90.0 to 200.2, and median latency was 62 ms with the correction and -108 ms without.

## Speed

The expectation was that 180 million rows would need a byte-level CSV scanner of its own. The general table reader was
tried first, and was enough, so the project has one CSV reader. Rows are kept as variable-length differences in batches of
128 units, and only a few batches are ever objects at once.

A synthetic history of 500,000 units in 50 pools with 60 million rows in each table, gzipped. One run each, on a shared
32-core machine, with `-XX:ActiveProcessorCount=8`:

| | Wall | CPU | |
| --- | --- | --- | --- |
| Whole | 45 s | 301 s | about 2.5 GB live after collections |
| Whole, with `-Xmx3g` | 182 s | 1,222 s | read in several passes |
| `--merge` | 4 s | 11 s | mostly reading the fleet |

`--part` reads the whole fleet table. With 2,000,000 units, and 22 million settled rows of the largest pool in four files, it took 24 s on three threads.

## Agreement with an independent scorer

The checker was compared with a scorer in Python that shares no code with it.

| Histories | Result |
| --- | --- |
| 57 from `CheckerTest`, nearly all damaged in one way | The same verdicts, counts and scores. On one with an unreadable cell both doubt the file, but the other scorer drops the whole block and so raises two more doubts. |
| A real drill of 6,000 units through three failures | The same, to six digits. |
| 80 copies of a real drill of 600 units, damaged at random (50 broke a promise, 31 raised a doubt) | The same verdicts and doubts in all. In three, where the damage gave two rows one key, counts of violations differ, and in one of those the share of needless notices. |
