# Raft under overload

**Problem.** In the [run of 2,000,000 units](two-million.md) the largest pool went from election to election. To see whether the log
itself made overload worse, `HeavyPool` gives three replicas entries of 1.5 MB, a state of 30 MB, a slow wire and busy loops, in virtual time.
It did: each remedy of the library's cost more of what was short.

| case, one seed each (`OverloadTest`, `TrafficTest`) | 0.2.0 | now, as the tests hold it |
| --- | --- | --- |
| bytes to a follower, for 62 entries (93 MB) at 5 MB/s | 116 MB | under 98 MB |
| bytes to a follower that is down for 20 s | 24 MB | under 3 MB |
| snapshots for a follower whose loop is busy | 1 | 0 |
| elections in a minute, if an entry holds up heartbeats for 1.5 s | 24 | at most 4 |
| elections in a minute, if each new leader stalls for 1.5 s | 40 | at most 4 |
| messages for 100 commits | 1,182 | 600 |

## Options

Only the chosen ones were built.

| for | option | |
| --- | --- | --- |
| slow appends | Repeat on a timer, as the library does | A slow request looks like a lost one, and its copy slows it further. |
| | **Repeat once a later heartbeat is answered** | The answer shows that the request was lost. A large one can be overtaken, so it first has 1 to 8 s. |
| a lagging follower | A fixed tail behind the snapshot | A tenth of 32 MiB is two such entries. Three behind, it needed the whole state. |
| | **Keep what a follower that answers still lacks** | It costs up to three times the byte limit in memory, and only while one lags. |
| slow leaders | A longer timeout for all | Every death would then be noticed after [the fence wait](raft-library.md#the-timeout), and cost targets. |
| | Longer after each election | A row of real deaths would slow the next failover. |
| | **Longer once leaders of two terms fell silent and spoke again** | The dead never speak again. The price: a death under overload is noticed after up to 3 s. |

## Messages

A message wakes threads on two nodes, which is much of a small pool's [cost](cost.md). An append now stands for a heartbeat, news of a
commit gets no reply, and an idle follower hears five heartbeats a second.

None of this makes an overloaded pool deliver. It only keeps the log from adding to the load.
