# Knowing how old a target is

## The problem

A notice is owed within 4 s of when a target was *due*. A node knows only when it read the target, and the `age_ms` that the operator
wrote before sending. Whatever lies between is invisible: a stalled connection, a paused process, a cold JVM. Every silent miss on real
processes, other than those with no node left alive, was of this kind. The notice was right, and came 20 ms to 2 s late.

## Options

| | for | against |
| --- | --- | --- |
| The operator sends its due time in UTC | Covers every cause. | A clock that is 3 s wrong would make every target look too old, and no other decision rests on a wall clock. Not built. |
| The node notices its own stalls, and refuses targets just after one | No clocks. | Sees a pause, but not a slow network or a slow thread. Built, in the node. |
| Lateness against the pool's period | No clocks, and sees every cause. | Needs an earlier target to go by, and costs an irregular operator early verdicts. Built, in `Beat`. |

## How the rule grew

Each step came from a traced miss. Campaign counts are for 8-vCPU machines that also ran the simulators.

| rule | what still failed | silent misses, of node faults |
| --- | --- | --- |
| Lateness modulo the period brings the verdict forward. | After a restart of the cluster there is no earlier target. | 13 of 213 |
| With no earlier target, judge at half the deadline. Refuse a target with under a quarter of it left. Count skipped `seq`s as whole periods. | Two targets in a row were read equally late, so the second looked punctual. | 3 of 228 |
| Doubt passes to the next targets, and fades. | On five machines, a retry that was 1.9 s old took a cold node 2 s to read. | 1 of 11 |
| A retry is refused if its age and the doubt together leave too little time. | | 0 of 189 |

## Wrong guesses

- The first refusal rule counted the time that a target had waited for the fence. That time is known, not in doubt, and the rule refused
  fresh targets after every restart. A unit test caught it.
- Refusing on the full doubt would lock out for ever an operator that skips `seq`s and is slower than its period. So doubt counts for
  half the deadline at most, and an attempt that is sent when it is due is always taken.
- The deadline was read from the pool's settings. A restarted replica gets entries before it has applied those, and took it for zero.
  Four of 100,000 seeds found that, and no drill did. The entry now carries its own deadline.

## The price

Early verdicts are needless notices when the target is then met. Campaigns have 3 to 6% of them, against the 2% wanted.

## A coordinator that slept with its majority

One campaign at 3f47274 (seed 922, five replicas) paused the coordinator and a second node, and killed a third, for 4 s. The coordinator kept its term. On a
saturated machine it was still reading its sockets after the 250 ms in which it refuses targets. It accepted one that had lain there for 4 s, as
overtaken, and the notice came 0.6 s late. Whole periods had counted only for the first target of a term, and doubt for half a deadline at most.
An overtaken target moves nothing, so it is now doubted in full, and refused. A held-up target that was read before the newer one was still accepted.

## Asking the kernel

All of the above guesses at something that Linux knows: `TCP_INFO` says how long ago a socket last got data, whether or not the process
ran. A target's age now includes that, so a pause or a starved HTTP thread is measured and no longer inferred. The other way was a
heartbeat on the HTTP thread, which bounds the wait only while a read is pending, and we read only on demand. It was not built.

The price was moving the HTTP port from the JDK's sockets to Netty's epoll. That broke 18 tests of clients that close their side first. Our first
explanation, that epoll tells of this before the last bytes, was wrong, and its fix left one request in 13,000 unanswered, and every large answer cut. Netty takes a socket that
waits for nothing out of the epoll set, and then modifies it as if it were still in. `SteadyEpoll` leaves it in, and 84,000 such requests were all answered.
Epoll also calls on a descriptor's bare number, and a review showed a closed connection being dated
by the next one to get that number. The call now runs on the socket's own thread.

The kernel dates only the last bytes, so a TLS goodbye makes a target look younger ([pipelined requests](../bugs/N20-slow-links-age-suspend.md) are allowed for). The stall watch therefore stays,
as does `Beat` for waits in the network. The 3 s in which an answer is owed now count from the same arrival: the audit had seen 3.5 to 3.7 s from cold nodes.
