# A day is read once, on the caller's cores

**Problem.** A statement of 230 s of 120,000 units took 77 s, and a month of 60,000 units was put at 50 hours. The pool's table, the owners' table and the grounds each read the day by themselves, on one thread of a node.
Under a schedule the owners' table made the pool's again. And `--month` did all of that for every day at each run. The aims were a day of 60,000 real units in 5 minutes on 8 cores, and a month of issued days in one.

## The floor

Real units get 0.16 commands a second, so that day has 847 million rows, and 5 minutes on 8 cores leave 2.8 µs for each.

| a row needs | µs | from |
| --- | --- | --- |
| reading its 5.3 bytes | under 0.01 | 4.5 GB a day |
| decoding | 0.27 | measured. Each symbol depends on the last, and the format fixes that |
| decoding again, if its block has a unit with a late doubt | 0.27 | measured. Nearly every block of real units has one |
| placing it in time | 0.15 | a guess: some 25 additions to the curve, and as many multiplications |
| the fit | 0.06 | 0.9 ms for each unit and day |

So the floor is about 0.75 µs, and the result is 1.9 to 2.1. The rest is spread thinly: no method outside the decoder has 5%. Going further needs the model over flat arrays in place of an object for each command, which was not tried.

## Options

| option | why, or why not |
| --- | --- |
| Each quarter-hour by itself, in parallel, and kept | A unit's fit, its clock and its open doubts run through the day. Quarter-hours that start afresh give other figures, as the sealed series does. |
| A thread for each block of 1,024 units | A unit changes blocks with a new slot or a split, and whether it follows is judged by name, in order. A pool of 1,000 would get one core. |
| **Sixteen lanes, by a hash of the unit's name** | Each unit's rows stay in order. The number is fixed, so sums come out alike on every machine. |
| More threads on the node | They compete with dispatch, and a reader gives up after 150 s without a byte. |
| **The command fetches segments and works itself** | The node only copies files. |

Under a schedule, owners' rows need the pool's whole day. The command keeps the accounts in a scratch file until then. A node has no such file, so `owners.csv` over HTTP still reads such a day twice.

A day is not read again if the links of all segments that can bear on it are the same (`DayFingerprint`). A doubt may come a day late, so that holds only from the end of the next day. The unit of keeping is the day, and not the quarter-hour: one late record has its pool's day read again.
A month's sums are made from each day's totals by owner, since the days' tables are 33 GB.

## Measured

No day of that size can be simulated in reasonable time. `RepeatedQuarters` seals one simulated quarter-hour of 5,000 real units again at later times. Its units boot in each quarter-hour, and no segment straddles one's end. Real segments do, and are then decoded twice, which should add about 5%.

```sh
./tidewell test -DskipTests
java -cp "cli/target/test-classes:cli/target/classes:$(cat cli/target/classpath):$(ls rig/testkit/target/*.jar)" \
    tidewell.cli.archive.RepeatedQuarters quarter 5000 day 96 1
time ./tidewell statement --archive day --day 2027-01-15 --out statements
```

On three cores of a busy machine, one run each, with the JVM's warm-up. Each row gave the same bytes as the one before it, in both tables.

| step | rows | processor, s | wall, s |
| --- | --- | --- | --- |
| before | 14.7 million | 83 | 60 |
| one reading, in lanes | the same | 59 | 28 |
| and less work for each row | the same | 52 | 25 |
| one reading, in lanes, with a profiler on | 70.6 million | 186 | 93 |
| and less work, and doubts read once for the grounds too, and decoding on all cores | the same | 149 | 66 |

"Less work" is six small changes, which were not timed apart: no lookup of the owner or the revision's payee for each row, one pass over a record's outline, one page for both ticks of a change, no stream in a window, and a slow fall's root found once.

A wrong guess cost 20 s a day. The first profile began after 25 s, and so missed that the search for doubts decodes the whole day on half of the cores. The grounds then did so again.

On 8 cores of a quiet AMD EPYC, before that last step. The pools were twelve copies of one.

| | wall, s | processor, s |
| --- | --- | --- |
| a day of 60,000 units from nothing, one run | 330 | 2,114 |
| a day of 5,000, three runs | 40 to 45 | 191 to 219 |
| the day of 60,000 again, two runs | 1.1 | 3 |

That missed the aim by a tenth, with a fifth of the cores idle. After the last step the same day, now of 832 million rows, took **233 and 254 s** on the same 8 cores, and 1,810 and 1,960 s of processor. The cores were 97% busy, at 2.2 to 2.4 µs a row.
From four pools on three cores, 215 s had been expected.

A month of twelve such pools, whose 31 days were issued and 17 of them had a quarter-hour of rows, took 4.0 s on the three cores.

The record of a real cluster gave the same bytes too: three pools of 200 units for 27 minutes, with sales and a schedule. The grounds have the same rows, in another order.

## The other commands

On the 14.7 million rows, on three cores, and read from a folder. `backup` and `prove` are their library calls, with no node.

| | processor, s | wall, s |
| --- | --- | --- |
| `export`'s table, as CSV or Parquet | 15 | 8 to 9 |
| `backup`, and the fetch of an `export` | 13 | 9 |
| `verify` | 14 | 5 |
| `prove`, whose cost does not grow beyond 1,024 units | 7 | 4 |

Each is near the cost of decoding and hashing, and at most a third of a statement's. None was changed.
