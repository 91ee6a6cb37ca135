# Pay is divided by quarter-hour, and rounded by month

**Problem.** Owners are paid only if the pool delivers, and no command took an amount. A month's `capacity_share` weighed a dear hour like a cheap one. [The manual](../../docs/operating/closing-a-month.md) has the rules that came of it.

## Cents

The plan was to divide each quarter-hour in whole cents. But 20 MW at 15 EUR for a megawatt and hour are 75 EUR in a quarter-hour, or 1.5 cents for each of 5,000 owners.

| option | result |
| --- | --- |
| Whole cents in each quarter-hour, by largest remainder | The same homes have the largest remainders each time. Of two that earn 0.75 and 0.25 cents, the second gets nothing all month. |
| Carrying each owner's remainder to the next quarter-hour | It is fair, but the days can no longer be read side by side, and one late record moves cents through the rest of the month. |
| **Exact shares in each quarter-hour, rounded once for the month** | Each kind is within a cent of the exact share, and the sum is exact. |

Shares are doubles, whose error is about 1e-13 of an amount. Revenue, fees and withheld amounts are whole cents throughout.

## Never twice

| option | why, or why not |
| --- | --- |
| A table of what has been paid, which each run rewrites | It and the run's own file cannot change in one step. |
| **The runs themselves are the account** | A run's folder appears by one rename, and the next pays the month's total less their sum. |

People move a file away once it is sent, and open it in a spreadsheet. Either would have it paid again. So a mark stays beside each run, and a digest within it, and `pay` refuses if either disagrees.
Runs are kept by month and not by zone, since the same month in another zone would be paid twice. A file that lacks a pool which was paid before is refused, since it is most likely only the new rows.
Nothing stops someone who gives another `--out`. The ids are then the same as the first time, so a bank can notice.

## Rules that the task left open

- Delivery is time in band. Energy against requested energy would let overshoot make up for shortfall.
- A penalty is divided like capacity. An owner's own `shortfall_kwh` is mostly its battery's lag, and a pool can fall short through no owner's fault.
- A quarter-hour that pays nothing also charges nothing.
- A penalty must be negative. Markets list it with either sign, and a guess would pay it out.

## Checked

`PayTest` draws months from seeds, over the end of summer time. For each, one SQL query in DuckDB gives every owner the same cents, every cent is accounted for, and three runs of corrections sum to what one run pays. The query was written by the same hand as the code, and shares none with it.
It tests a crash by the two states that one can leave. Outside the tests, a run of 601 owners was killed 14 times, 10 of them while it wrote. The next run always left the same files as an undisturbed one.

Of 76 other spellings of a revenue file, 37 gave the same sums, and 39 were refused with their cause. None was misread.

A month of 60,000 owners, with 179 million rows in its statements, took 36 and 37 s on 8 cores of a quiet AMD EPYC, pages included. Its days were copies of one, so the files were in the page cache. From a disk, their 33 GB would set the time.
`pay` holds about 200 bytes for each owner and day, by arithmetic, so 1,500,000 owners need a heap of some 10 GB. That was not run.
