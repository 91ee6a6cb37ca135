# Ticking in step with the operator

## The problem

[The first profile](cost.md) saw only Java frames, and blamed memory. One that also sees the kernel (async-profiler, a calm drill of
60,000 units at 0bfb345) split the 2.6 cores of three nodes differently:

| work | share |
| --- | --- |
| reports on the pool threads: parsing, clock pairs, following | 29% |
| MQTT threads, mostly for the 5% of units with links of their own | 18% |
| peer threads, and pool threads going to sleep and waking | 17% |
| Raft, applying entries, and disks | 14% |
| planning and figures | 5% |
| compilers and collectors | 7% |

The peer threads carried about 1,800 messages a second by our count, at over 200 microseconds each. Most of that was waking a thread whose caches had
gone cold. A drill of only 6,000 units in the same 12 pools confirmed it: 1.4 cores. **Over half the cost at 60,000 units belongs to
the pools, and not to the units.** That is why one pool of 250,000 gives 52,000 to 59,000 units for each core.

## The choice

Each of the 36 replicas had ticked at a phase of its own. Now followers tick 50 ms before each tenth of a second, counted from the
target's due time, and the coordinator 30 ms before. An operator sends all its pools' targets together, so their ticks fall together too,
and relayed reports wait 5 ms to share a write. The coordinator also plans on relayed reports that are 20 ms old and not 50 on
average, and a target no longer meets a tick. Raft's own timers keep their jitter, since aligned ones would split votes.

One calm drill each on 8 cores of a busy machine, with [the changes for large pools](large-pools.md) partly in:

| | 0bfb345 | 146e69d, but with records logged once a second |
| --- | --- | --- |
| cores, once warm | 2.68 | 2.13 |
| dispatch latency, median and p99 | 35, 67 ms | 27, 47 ms |

Records stayed at twice a second. The slower pace would save about 2%, and would delay every receipt.

## Where a target's time goes

Medians in that setting, from the due time: at the pool's thread after 8 ms, planned at 9, on the last follower at 14, committed at 18,
sent by the last holder at 23, and at the last unit at 25. Planning is 1 ms and a sync 0.8. The rest is threads waiting for a core,
and code that runs too seldom to be compiled. On a quiet 32-core machine the whole takes 11 ms.

## What did not help

| idea | result |
| --- | --- |
| Compiling after 16 calls and not 200, so that the path of a target is not interpreted | On a quiet machine, three alternating runs: median 9 to 12 ms against 11 to 12, and no gain in CPU. Similar settings made a restart of the whole cluster slower, and failed one. Left out. |
| Followers that do not follow units | At most 16% by the profile, and a successor would start blind. Not built. |
| A hand-written parser of reports | At most 4% by the profile. Not built. |

The next step was [threads that the pools share](shared-threads.md).

## An empty revision 0

Drills with a steady target showed a p99 near 300 ms, with a median of 25. No target was slow. When no unit had to move, revision 0 was
empty, and the score then times the epoch's next revision, which is the round of renewals. Revision 0 now renews three
units of each tier whenever it has no move. **That changes what is measured, and makes nothing faster.** It probably also explains the 320 to
400 ms [on three small machines](restarts.md), where hardly any revision 0 with commands took over 150 ms.

The first attempt carried all the renewals that were near. It took a steady drill from 390 to 67 ms, and left the lab's mean alone, but one
test of a maker outage then spent 0.9 s outside the corridor.
