# What each command and route costs

**The question.** Apart from dispatch, does any feature take far longer than it must, or grow badly with the fleet?

Each was timed once at a9617d78c against `tidewell local` with one node, after a minute of random targets for `p01`. All ran on two cores of a busy machine, so only the proportions count.

| | 600 units | 15,000 units |
| --- | --- | --- |
| `/v1/status`, `/v1/overview`, `/metrics` | 4, 3, 11 ms | 5, 3, 15 ms |
| `units`, `series.csv` and one unit's rows over HTTP | 5, 25, 21 ms | 15, 31, 19 ms |
| `settlement.csv` | 27 ms for 0.4 MB | 220 ms for 6.3 MB |
| `--version`, `status`, `pools list`, `alarms list`, `schedule propose` | 1.3 to 1.5 s | 1.3 to 1.7 s |
| `units list`, and `units apply` of that list | 1.9, 1.6 s | 2.9, 1.8 s |
| `checkpoint`, `export`, `verify` of it | 2.5, 3.7, 2.2 s | 2.5, 5.7, 3.4 s |
| `backup`, and again | 4.4, 4.3 s | 5.7, 5.8 s |
| `offer` for one pool | 3.7 s | 3.3 s |
| `statement` | 5.6 s | 8.2 s |

The worst gap is a command's start: `status` takes 300 times as long as its request, and uses 2 s of processor.

| option | processor of `status`, `pools list`, `alarms list`, three times in turn |
| --- | --- |
| As it was | 1.9 to 2.1, 2.0 to 2.2, 1.6 to 1.8 s |
| **Only the quick compiler** | 1.2 to 1.3, 1.2 to 1.3, 1.0 to 1.1 s, and a fifth to a third less waiting |
| A class archive that the JVM makes at the first exit | A further third off `verify`. The first run takes 2 s longer, and every user needs a folder to write it to, so it was left. |

Commands that read a fleet or a record keep both compilers, since their work has no bound.

`offer` reads 29 days in steps of 10 s, or 250,000 rows for each pool, even if they are empty. That is about 2 s a pool, and so half an hour for 1,000 pools. A node that gave the least of each quarter-hour would end that, but it is a new route, and was not built.
