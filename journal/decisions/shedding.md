# One measure of strain, and a fixed order of shedding

**Aims.** Held to half the processor that they need for 60 s, nodes accept 99% of targets and deliver 90%, with no silent miss, and overshoot and stray power under 3%.
Held to a fifth, they warn in time and follow no old target. **Large pools come near that, and small ones miss it by far.** No run had a silent miss.

| real units, pools, share | accepted % | delivered % | overshoot % | stray % |
| --- | --- | --- | --- | --- |
| 120,000, 6, half | 27, now **100** | 13, now **89** | 329, now **5.2** | 1.3, now 0.2 |
| 45,000, 6, half | 84, now 92 | 58, now 69 | 51, now 28 | 1.1, now 0.3 |
| 36,000, 180, half | 4, now 5 | 3, now 3 | 18, now 37 | 8, now 17 |
| 120,000, 6, a fifth | 3, now 5 | 3, now 3 | 15, now **2.2** | 2.0, now 0.7 |
| 36,000, 180, a fifth | 3, now 2 | 3, now 2 | 38, now 57 | 0, now 7 |

That is 4252d983 against 0c297662, **one run each**, five at once on six cores each of a quiet EPYC. Accepted and delivered are of the 60 s. The last stage's quick end came later.
With it, the second row on four cores of a full machine accepted 94%, delivered 63% and overshot by 129%. That overshoot was not traced.
Small pools overshoot more than before. That was not traced; the longer holds below are the first suspect.

## How a node collapsed

1. Late reports were dropped by the batch, so a third of a pool seemed silent within 2 s. Probation then kept those units unloaded.
2. Peers' summaries lay unread, so half of all refusals said that no majority was in reach.
3. Each refusal brought a retry, ten for a target.

## The design

`Strain` owns the one measure, the lateness of ticks. There had been two copies. [Limits](../../docs/reference/limits.md#what-gives-way-under-overload) has the order.
`Relief` applies it to a replica, and tells the planner how far its reading is behind. A proof ignores that, and so gives no unit more credit.

A retry cannot share the answer of the attempt before it, whose majority may since be lost. So retries wait, and go on as one.
Commands of a committed revision are still sent after a newer target has come, since the next revision builds on them. What is saved is the revision itself.

## What each step gained

45,000 units at half for 30 s, one run each on four busy cores, while other work made nodes cheaper. Differences under 20 points mean nothing.

| | delivered in the fault, % |
| --- | --- |
| before | 26 (60 s), 49 |
| reports merged to 2 s, three revisions a target, a planner that knows it is behind | 32 (60 s), 16 |
| reports every 4 s, one revision a target | 31 |
| two revisions, patience with peers, a peer's strain counts, and the drill no longer charges for its signals | 52, 85 |

Queries, sealing and retries were not measured alone. The second row's regime, forced on nodes with room, delivered everything, but cost about 70% of the usual. Half needs the deeper one, which has a price:

| forced in the lab, `real-sharp`, 3 or 4 seeds | delivered % | overshoot % |
| --- | --- | --- |
| usual (the gate's ten seeds) | 96 | 4 |
| one revision, reports every 2 s | 77 | 37 |
| one revision, every 4 s (RegD: 99 and 0) | 76 | 87 |
| **two revisions, every 4 s** | 87 | 9 |

Steering then still planned moves that would not come. It now knows the gap, which was not measured again. A cold start first kept that stage for 20 s, so it now ends 3 s after ticks are punctual.

## Why half is so hard

In a drill's second minute the compiler takes a quarter of a node, and cannot be shed. Retries, collections and timers take as much again of a halved ration. So the pools' own work must fall to a third.
A node that needs 0.3 cores fails where one that needs 0.6 does well, and sealing moves the measured need by a third. A small pool already ticks at 400 ms, and its cost comes with each target and tick. It has almost nothing to shed.

**The way on** for many small pools is to serve some in full and refuse the others at the door, and to make a refusal cheaper than a thread. A starved leader could also hand over.

## The drill

`slow_cpu` rations by SIGSTOP. Each signal wakes every thread, which cost 0.2 to 0.6 ms a thread and second. The first version charged that to the node, so half was about 45%, and 40% or less with a thousand threads.

## What the node world found

| fault | now |
| --- | --- |
| A restore's leap raised the token with no fence wait, so a fenced-out command was applied. | `Succession` waits again. |
| A planner that had not followed a target gave bounds of exactly zero. | It gives none. |
| An alarm came back under a new id, when a coordinator's own timer took back its end, or a successor had missed that. | The end stays, and it comes back under the id that stands. |
| A replica left a node and came back, and an alarm that had ended there stood again. | The stream gives it a new id. |
| With no fault of a node, five units tripped 18 ms before a target, and its notice's bounds were 3.7 kW too narrow or more. | Not mended here. It showed in one draw that no test has. |

## The last stage cost more than the lateness that it cured

[At a third of the full size](where-the-time-goes.md#the-waking-of-a-site), a takeover or a woken peer made a node's ticks 100 to 300 ms late for three seconds. That began the last stage, for 6 to 8 s.
A node whose ticks were 15 ms late shed revisions too, because a follower of its pools was starved and it had been strained itself 10 s before.
The signal was falling steeply, and 68% of the next 10 s were delivered. The overshoot of that run, 40%, came in the same seconds: the stage ends opposed loads at once, while slow units are still coming down.

Nobody had compared the stage with doing nothing. The lab did, on eight pools of 200 real units with one bucket. It has no processor time, so it shows only what lateness and each remedy cost.

| delivered on a steep ramp, in an outage and on a sharp signal, % | ticks late by 100 ms | 400 ms | 700 ms | 1,100 ms |
| --- | --- | --- | --- | --- |
| Reports 1 s apart (punctual: 100, 95, 86) | 100, 96, 86 | 100, 94, 89 | 100, 93, 89 | 100, 89, 87 |
| 2 s | 100, 96, 87 | 100, 96, 89 | 100, 92, 88 | 100, 79, 83 |
| 4 s | 100, 90, 85 | 100, 87, 86 | 100, 83, 85 | 100, 74, 83 |
| 4 s, and revisions shed | 93, 69, 73 | 89, 68, 76 | 93, 64, 74 | 86, 64, 64 |

On the sharp signal the last row overshot by 30 to 47%, and the others by 8% at most. Its one gain is where targets lie unread: no overshoot, against 62 to 74%.
So late ticks are the best way to shed revisions, since they make fewer by themselves and in proportion. Reports now thin in three steps, and the stage waits for ticks that are 700 ms late, or for late targets. A starved peer costs a pool only reports.

By itself that took the full size from 96.6% to 98.5%, and the 10 s after the waking from 82.7% to 99.8%. The hosts also kept back half as many cores in that run.

| not chosen | why |
| --- | --- |
| Seconds of grace after a takeover or a peer's return | A collection or a seal on a slow host makes the same burst, and a host that stays slow would still shed revisions in calm. |
| Pacing a peer's catching up | The woken node was punctual after 2.5 s. Its leaders' extra cost was collecting and compiling, and not the entries that they sent. |

## Leaders leave a starved node

Each node's poll says whether it is at ease, strained or starved. After 8 s of starving, which outlasts a takeover, the catalog's leader moves 30% of its leads to nodes at ease, and looks again 8 s later.
The replicas could have done this without the catalog, but its balancer would then have moved the leads back a minute later. It now gives none to a node that is not at ease.
