# Links that are late, and not lost

## How it showed

The lab's families delayed links by 0.8, 1 or 3 s, and missed nothing. A sweep over the length and direction of the delay found two
pits between those values. Each row is 740 targets: 20 pools of 400 units, with four kinds of fleet and five of signal, and three
faults of 10 s in 84 s. The fixes were tuned on these runs.

| delay | share of the units | missed before | after 2e5056c, about |
| --- | --- | --- | --- |
| 2 s up | 20% | 188 | 10 |
| 2 s up | 60% | 319 | 13 |
| 3.5 s up | 20% | 17 | 4 |
| 0.9 s both ways | 20% | 73 | 7 |
| 1.3 s both ways | 20% | 83 | 21 |
| 1 s both ways | 60% | 147 | 25 |
| 1.3 s down | 20% | 24 | 13 |
| 0.8 s both ways | all | 29 | 35 |

## Causes

- **A unit flipped between answering and silent.** A report counted until it was 2.4 s old, so one that came 2 s late expired before the
  next. The unit was commanded, then presumed not to have heard, twice a second. Now the age on arrival decides. Dropping such units for good
  left 51 misses in the first row, and steering them by dead reckoning 17.
- **A late command left the later ones marked as lost**, and their expected times unchanged. Now its confirmation times them all anew.
- **A command was called lost while the reports showed the link to be slow.** Now it is taken to be as late as they are, up to the fence.
  A lost command was also waited for beyond the fence, where it can no longer be applied.
- **A move that may have reached a silent unit was taken back only once the silence was dated**, half a second later. Taking it back is harmless if
  the unit does not hear, so it is now done at once.

Probation for every late link was wrong: it unloads a unit just when its delay is unknown, and 0.9 s both ways missed 30 in place of 9. With
no probation, 1.3 s missed 81 in place of 26, since commands then fall on both sides of the fence. So it applies only near the fence.
Not aiming high during a large silence seemed to help, but only hid the last cause above.

A delay of 1.2 to 1.4 s down still overshoots for a target or two. A hold counts from when it is applied, so the command that tells a
silent unit to stop on time makes it stop that much later.

## A window that widens

A command that is later than the fence window is refused. A whole pool that was 1.5 s late delivered nothing until the delay ended.

| delivered, in percent | 1.5 s | always 3 s | 3 s while over 80% of commands need it (924bdbf) |
| --- | --- | --- | --- |
| the whole pool 2 s late down, three times for 10 s | 49 | 92 | 66 |
| the whole pool 1.5 s late both ways | 52 | 90 | 62 |
| 70% of it 2 s late down | 73 | 93 | 81 |
| a fleet with a median latency of 900 ms | 82 | not run on those seeds | 88 |

A fixed 3 s adds 1.5 s to every failover and every hold, and gave 70% needless notices on a fleet with a latency of 600 ms. Widening costs
three or four targets at the start of a delay, while the holds run out and the first wide command travels. It could start sooner, when most commands are
merely overdue. But a silence of 70% would then wait 3 s for its substitutes.

A pool that has once used the wide window waits that long after every restart, since the largest window is part of its state.

## On real processes

One drill of 60,000 units at 924bdbf delivered 98.1%, with no needless notice. A fifth of the units 2 s late up cost no target. A maker
1.2 s late both ways cost 6 in 12 pools, and overshot by up to 18%. One pool 2 s late down for 24 s lost its first 4 targets, and delivered the rest.
