# Reading reports in rounds

## The problem

A calm drill of 60,000 units, 2,918 of them on direct links, used 1.87 cores over three nodes in its first 30 s. The
machine was overloaded (load 140 on 32 cores), so the shares say more than the sum.

| Threads | Cores |
| --- | --- |
| Pools | 0.83 |
| MQTT | 0.35 |
| Compilers | 0.26 |
| Peers | 0.19 |
| HTTP handlers | 0.08 |

The MQTT threads were the largest cost outside the pools, yet held only 8% of the Java samples. Decoding, the first
suspect, was about 1%. The rest was waking up for one small report at a time, and the kernel.

## What was measured

One server thread, 2,000 sockets and 4,000 reports a second evenly spread, as on one node of that drill. The three
servers ran at the same time in one process, at a load of about 80. CPU for each report, in windows of 10 s after the first:

| The thread looks at its sockets | Microseconds |
| --- | --- |
| whenever one is ready | 28.6, 26.5, 28.8 |
| at most every 5 ms | 19.3, 15.1, 16.7 |
| at most every 20 ms | 13.9, 13.8, 17.7 |

A comparison of two whole drills gave nothing usable, because the machine's load reached 178.

## The choice

20 ms. A report is 10 ms older on average, against a period of 500 ms. The fence stays safe, since the clock is still
read after the socket, and a later reading only shortens a command's life: by at most 20 ms of 1,500. Commands do not
wait, because handing the thread a write ends its rest.

For the same reason a pool's inbox is emptied once a tick, and not for each message. The rests also throttled the
accepting of connections, which [showed only at 500,000 units](cost.md).

## What was left to cut

`perf` on the MQTT threads of one node at 0bfb345, in calm drills:

| Share of those threads | 60,000 units, 5% direct | 12,000 units, all direct |
| --- | --- | --- |
| `send`, most of it the receiver's side of loopback | 26% | 31% |
| `recv` | 14% | 14% |
| `epoll_wait` | 9% | 13% |
| Sleeping and waking | 7% | 2% |
| Stack traces, for Netty's leak detector | 4% | 3% |
| The rest, mostly Java waiting for each connection's objects | 40% | 37% |

There was already one system call for each report and each command, and native epoll. So the hope of halving it was wrong.

One server thread with 4,000 sockets, 8,000 reports and 4,000 commands a second. The four servers ran side by side on 8 reserved
cores of a busy 32-core machine, three times. The harness and the io_uring patch were not kept.

| Server | Microseconds for a report and half a command |
| --- | --- |
| 0bfb345 | 16.6, 15.4, 16.4 |
| e4eddb0: no leak detector, a repeated topic skips the decoder, a write causes no look at the sockets | 14.5, 14.3, 13.8 |
| that on io_uring, with a ring of buffers | 13.7, 13.9, 13.4 |
| that on epoll, looking a second time at once (49553dc) | **13.2, 13.9, 12.9** |

Level-triggered epoll polls each socket that was ready once more at the next look, by when it has left the cache. The second look
does that while it is warm, and is skipped if a command waits. It gains as much as io_uring, with no second native library.

Whole drills of 50 s on the same cores, in the order run. Cores are summed over three nodes, for 20 s. All delivered 100% and kept
the five promises. "New" is e4eddb0, and "newest" adds the second look.

| Fleet | Build | MQTT threads | Pool threads | p99 dispatch | Units for each busy core |
| --- | --- | --- | --- | --- | --- |
| 12,000, all direct | old, under `perf` | 0.67 | 0.42 | 55 ms | 7,000 |
| | new | 0.60 | 0.46 | 53 ms | 7,400 |
| | old | 0.75 | 0.49 | 61 ms | 6,200 |
| | new | 0.65 | 0.49 | 56 ms | 6,500 |
| | newest | 0.62 | 0.49 | 66 ms | 6,500 |
| | old | 0.73 | 0.49 | 62 ms | 6,100 |
| 60,000, 5% direct | old, under `perf` | 0.31 | 0.99 | 53 ms | 23,400 |
| | new | 0.30 | 1.12 | 47 ms | 25,400 |
| | old | 0.38 | 1.28 | 62 ms | 20,200 |
| | newest | 0.31 | 1.19 | 56 ms | 22,300 |

The pool threads did not change, so they show how the machine's speed drifted. Against them the MQTT threads cost 13 to 17% less,
which is about 5% of a node with direct units and 2% of one with clouds. Latency did not move beyond its noise. A direct unit
still costs four reads a second, and a write from each holder for each command. To cut much more it must send less, for instance every second report to its second holder.
