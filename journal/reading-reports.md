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
