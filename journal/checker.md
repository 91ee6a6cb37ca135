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
| Copy the tables to one place | 2.3 GB gzipped at 500,000 units. It is what one machine does, row by row, since it names the unit at fault. |
| One digest of commands for each revision | Wrong. The settlement may rightly list commands that no unit saw, so the test is a subset, and a sum can only show equality. |
| A Bloom filter of the settlement | Shows a subset, but grows with the rows, and can pass a missing one. Not built. |
| Sum the rows that have a delivery, and list the rest | Chosen. Rows with a delivery must be equal as sets. Those without are lost, refused or cut short, so the list grows with the faults and not with the fleet. |

The first digest hashed setpoint and delivery together. Random damage showed that a delivery record whose command row was
missing then broke promise 4 in parts, but only raised a doubt in the whole. They are now two sums.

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
| `--part` of everything | 70 s | 455 s | a 166 KB summary; every row had a delivery, which is the best case |
| `--merge` | 4 s | 11 s | mostly reading the fleet |

`--part` reads the whole fleet table. With 2,000,000 units that took 12 s, and fitted a heap of 1 GB.

## Agreement with an independent scorer

The checker was compared with a scorer in Python that shares no code with it.

| Histories | Result |
| --- | --- |
| 57 from `CheckerTest`, nearly all damaged in one way | The same verdicts, counts and scores. On one with an unreadable cell both doubt the file, but the other scorer drops the whole block and so raises two more doubts. |
| A real drill of 6,000 units through three failures | The same, to six digits. |
| 80 copies of a real drill of 600 units, damaged at random (50 broke a promise, 31 raised a doubt) | The same verdicts and doubts in all. In three, where the damage gave two rows one key, counts of violations differ, and in one of those the share of needless notices. |
