# One condition for a pool, and what "covers" means

## The problem

Four interfaces each worked out a pool's state for themselves. The dashboard looked at the notices of the last 6 s, IEC 104 at
those of the last period and 2 s, `status` compared the target with usable power, and the alert rules counted notices. So they
disagreed, and each was wrong in its own way:

| seen | cause |
| --- | --- |
| A pool 7 MW short turned to "Reserve low" after 6 s | A standing target got one notice, and the notice aged out |
| A restart showed old notices as red alarms | Notices were replayed from the log, and dated by their replay |
| A silent operator went back to "Normal" | Other pools' notices pushed that one out of the list |
| A pool with no unit answering "covered" | Firm power (0) was compared with the target (0) |

The first three share a cause: a state was rebuilt from a stream of events. Events can be late, repeated or dropped.

## Options

| option | why not |
| --- | --- |
| Keep notices for longer, and for each pool | It mends the three cases, and leaves four copies of the rule and no way to say that a shortfall has ended. |
| The coordinator logs the condition | It is wanted most when there is no coordinator. |
| **Each replica derives it from its own state** | Chosen. `PoolStatus.conditions()` is a pure function, and every interface only words it. |

It is a set and not one value. IEC 104 has a point for each, and a silent operator must not hide lost cover. The page shows the worst.

Since [one judge](one-judge.md), `short` and `unconfirmed` come from the coordinator's alarm, and no replica derives them from notices.

## Cover

Cover is judged against what is sold, since a pool is paid for being able to deliver while its target is zero. The open question was for
how long the power must last.

| time | effect |
| --- | --- |
| now only | A pool ten minutes from empty covers. |
| 15 minutes, the settlement period | The alarm comes when the next quarter-hour can no longer be traded. |
| **45 minutes** | Half an hour's notice for a trade, and the quarter-hour in which the energy comes. |
| 4 hours, the product | Few fleets hold their sold power that long, so the alarm would always be on. |

The planner gives only sums (firm power for 45 minutes, and power reached by the deadline), and the comparison is made outside it. The first
version (6032356) compared inside the planner, where it could know neither awards nor the sum over shards.

A wrong guess: the first findings chose their cause from the sold power alone, so a target of 9 MW on a pool of 4.5 MW was blamed on charge. It showed on
the first look at a running cluster, and no test had it.

`in_time_kw` is from rest, with the learned dead time, ramp and settling. It leaves out command gaps and the rest at a reversal, so it is
too high for a fleet that has just been moved.

## Safe to sell

The lab gave the most that can be sold with 99.9% of a RegD day delivered after the largest maker is lost: 63.7% of discharge nameplate on the ideal
fleet. The real fleet never gets to 99.9%, and falls off above 55%. The status must not be above these. Upward figures of one pool of 1,000 units, 45 s into RegD:

| `sellable_quarter_hour_kw` is | ideal | real |
| --- | --- | --- |
| firm power, as in 0.3.0, before its limit by energy | 68.3% | 68.3% |
| with each unit limited to what it reaches by the deadline | 65.3% | 55.5% |
| **and 3% kept for steering** (worked out from the row above) | 63.3% | 53.8% |

The 3% was fitted to these two fleets. It went when the planner improved: see [the reserve](reserve.md#safe-to-sell-again).
