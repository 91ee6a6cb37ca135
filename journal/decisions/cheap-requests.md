# What a request costs a starved node

## The problem

HTTP took 24% of a node that had 45% of the processor it needed, and none of that fell when pools were set aside. The drill's operator asks a second node after 150 ms, and
tries again 50 ms after a refusal. So a refused target came up to 40 times. Each attempt that timed out closed its connection, and the next needed a handshake.
The aim was that a repeat costs next to nothing, and that no timeout costs a handshake, with that operator unchanged. **The second is nearly met, and the first is not.**

## The design, and its estimate

| change | why | estimate |
| --- | --- | --- |
| Where processor is short, a node's second and later refusals of a target take 125 ms (`RetryPace`) | The client's pace then follows its hedge, and not its retry. The first refusal is prompt, so a node that can serve is soon found. A failover on nodes with room is not slowed. | 40 attempts become 16 at most |
| A handshake that has waited a second goes behind fresh ones | In turn, each would begin just as its client gives up. | Ends a storm |
| A small answer asks for the next read itself | Five wake-ups become three. | A fifth of a request |
| No buffer of 16 KB for a body or for its rest, no map for each route that does not match, and one parse of the address | | A tenth |
| An operator's subject is read once | Each connection read it every 10 s, and it may name a thousand pools. | 0.3% at full size |
| The flaws of authorities are found once | Each status checked a signature. | A tenth of a status |
| A pool's view and its JSON are kept until what they are made from changes (`PoolViews`) | No time limit is involved, so no answer is older than before. | Half, for two readers a second |
| Notices that are no alarm wait up to 20 ms for each other, and alarms 3 ms | Each woke two threads and took a write. The latest leaves 270 ms before its deadline. | Half |

## What it gained

Three nodes with TLS and 150 pools of 80 real units shared one core for 50 s, which was about 60% of their need. Each column is one run, on a machine that others kept busy.

| in the squeeze | a9617d78c | these changes alone, but for the 3 ms | with [native TLS](native-tls.md), and other changes of that hour |
| --- | --: | --: | --: |
| Attempts for each target | 11.3 | 8.9 | 10.2 |
| Targets accepted, % | 23 | 32 | 25 |
| Attempts that timed out | 2,989 | 1,807 | 191 |
| Threads of HTTP, cores | 0.21 | 0.16 | 0.20 |
| Handshakes, % of the profile without the compilers | 7.1 | 3.7 | 0.3 |
| Pools' loops, cores | 0.28 | 0.32 | 0.32 |

**It is native TLS that ends the timeouts, and none of this moves the cliff.** The whole runs delivered 59.7, 56.9 and 40.7%. That says little, since each also [began badly](#a-wrong-guess), and the third lost its first 45 s.
No miss was silent. The records were not exported, so promise 4 was not judged.

In calm, three nodes of one cluster ran different builds beside each other, with 105 pools of 71 units, and changed places in each of three runs. These changes took 3.5, 1.2 and 0.9% off a node.
One of those runs had a profile: notices fell by half, targets by a sixth, and the status by a seventh. With about 100 replicas the drill's questions have a new sighting made for most answers, so little is reused. With over 200 they do not.
The changes for a request were not timed apart.

## What stands in the way

A set-aside pool's target still comes 13 times, since the hedge alone asks that often. Each costs about 140 µs: a quarter in system calls, a quarter in TLS and Netty's codec, and the rest
in hand-offs and in code that the starved compilers have not reached. That is 15% of the core. The floor is three attempts at about 30 µs.

| option | why it was not built |
| --- | --- |
| A final refusal, as 429 | It is the only way to the floor, and works only if the client stops for it. The drill's operator takes any such status for a mistake in its setup. |
| Holding a refusal until the next target | By estimate it leaves 7 to 10 attempts, and only since this operator limits its connections. Any other would open one for each. |
| Answering the older of two waiting copies at once | It frees connections, which are cheap now, and takes away the only thing that slows the operator. |
| Refusing on the socket's thread | About a third less, by the profile. It would repeat the checks of identity and rights. |
| Smaller files of unlogged warnings | Rewriting them took 3% of the starved core, and grows until a file has 8,192. But the courier hands over one piece of a pool every 2 s, so more files would take longer to reach the log. |

## A wrong guess

Two early runs had some 7,000 timeouts from their first second on, which were put down to the node's queue of handshakes. In the second the nodes were half idle, and handshakes took them 0.5 s in 30.
The operator's own cold handshakes are the likely cause: it shared four cores with three nodes and the simulator, and had 11 s to warm up, where a drill gives 25. With 22 s, and the JDK's TLS in the nodes, the first minute still had 2,300 to 2,400. Those were not traced.
So the rule for late handshakes has a test, and no measured gain of its own.
