# Simulating batteries as they are

## The problem

Every score of 0.3.0 was for units with a perfect meter, reported twice a second. Real meters are late registers, clouds report every few
seconds, and inverters ring, sleep and rest. The simulator had to show that before any planner could be judged on it.

## What 0.3.0's dispatcher scores

At 94430a2, where the physics landed and the planner's logic was still 0.3.0's. In the lab: 3,000 units in 4 pools, 180 s of PJM's RegD of
16 July 2020, two seeds, no fault. The one column is set on every unit.

| fleet | delivered | delivered with a notice | energy error |
| --- | --- | --- | --- |
| 0.3.0's | 100.0% | 0% | 0.7% |
| `command_gap_ms` 5000 | 22.5% | 42% | 9.0% |
| `sim_cycle_ms` 1000 | 99.8% | 0% | 1.2% |
| `sim_meter_gain` 1.02 | 94.4% | 0% | 2.4% |
| `sim_meter_lag_ms` 500 | 100.0% | 0% | 0.9% |
| `sim_meter_ms` 1000 | 81.0% | 27% | 1.1% |
| `sim_meter_ms` 1000, `sim_meter_lag_ms` 500 | 62.6% | 46% | 1.4% |
| `sim_meter_ms` 2000 | 9.4% | 100% | 7.1% |
| `sim_meter_step_w` 200 | 99.6% | 10% | 0.8% |
| `sim_min_w` 500 | 95.4% | 3% | 0.7% |
| `sim_overshoot_pct` 20 | 98.8% | 0% | 0.9% |
| `sim_report_ms` 1000 | 98.1% | 98% | 1.7% |
| `sim_report_ms` 2000 | 2.8% | 100% | 9.5% |
| `sim_reverse_ms` 2000 | 99.8% | 0% | 0.8% |
| `sim_step_w` 100 | 100.0% | 0% | 0.7% |
| `sim_wake_ms` 20000, `sim_house_kw` 0 | 87.8% | 1% | 8.7% |
| **`hardware: real`** | 85.4% | 75% | 1.7% |

On real processes the real fleet delivered 84.4%, with 42.9% needless notices (one run of the same recipe, on a busy machine). Only two thirds of its units
counted as answering before the first target.

We had expected the inverters to hurt most. They hardly do: a cycle, rounding and a rest of 2 s cost under half a point, since the planner learns them as dead
time. What breaks it is being told late or twice. A lag alone costs nothing here, and a register of 1 s alone 19 points, but the two together 37. The mixed fleet does far better than its worst column
because its quick commercial units, 7% by count, have a third of the power.

## The agent is not told when the register was refreshed

| option | for | against |
| --- | --- | --- |
| Hand the agent the refresh time | Exact dates, for free | No real register says so. Every score would be flattered. |
| Difference the energy counter | An instant meter with no lag | Real counters count in 10 Wh or more, which at 3 kW is one step in 12 s. |
| **Look ten times a second, and date a value by its change** | What a Modbus poll can do | Dates are up to 100 ms late, and a coarse meter at steady power never changes. |

So a growing `meter_age_ms` does not mean a frozen meter. The time between refreshes is learned from the shortest times between changes, since the
longer ones are multiples of it. An all-time minimum would be spoilt for good by one glitch, so 32 longer times in a row replace it.

Ten looks a second for 2,000,000 units are not simulated one by one. A look can only matter if a new value has shown since the last, and the simulator
knows when that is, so it makes just the first look after each. It does so when the unit is next brought up to date, with no timer.

## Ringing

A second-order response has a closed form, and one with a ramp limit has none. A swing only loses energy, so its top speed is known at the start of a step.
If that is under the limit, the step is exact. Otherwise it is cut into tenths of a radian, with the speed clipped. A test first expected such a unit to follow
the plain ramp, and was 29 W off: it starts from rest, which costs r²/2a, 28.7 W.

## Where the wording leaves room

| question | choice | why |
| --- | --- | --- |
| Does time already spent at zero count toward a reversal's rest? | yes | The rest begins when power reaches zero. |
| Does a setpoint of a few watts keep a unit awake? | no | Sleep goes by power. Otherwise a planner could keep a fleet awake for nothing. |
| Does a zero setpoint wake it? | no | The harsher reading, and every boot writes one. |
| Is a slower pace kept in step with the command? | no, each unit keeps a random phase | One revision would line up a whole pool's reports. |
| Does a change wait for the paced report? | no, but a renewal does | The dispatcher needs the first, and renewals would undo the pace. |
| Does the agent state its meter's accuracy? | no | It could only know that from the truth. |

## A failed write

A write that times out may have been taken. Trying the new setpoint again later could apply it after its token is fenced out. So the command counts as refused, and the
agent writes the setpoint that is in force until that works. The other holder's copy is the retry, and is checked against the fence like any command.

## Cost, and no change for old fleets

50,000 units in virtual time on one thread, commanded twice every 2 s, reports serialised. One run each, side by side on a busy 32-core machine.

| | units for each core | bytes of a report |
| --- | --- | --- |
| 0.3.0 | 231,000 | 47 |
| c0e1f31, the same fleet | 183,000 | 51 |
| c0e1f31, the real fleet | 136,000 | 63 |

In the first two, a hash of every reading, record and power sample was the same to the bit. A unit draws a phase only for hardware that it has, and a report that
a pace leaves out still draws its noise and delay, so two planners on one seed meet the same baselines and silences.

With sockets and history, a drill of 200,000 real units took about one core for each 100,000, on a machine loaded to nearly three times its cores. No line had over 15% of the
profile. Checking its 40 s took 17 s and 63 CPU seconds, half of that wall time reading the largest pool's settlement on one thread.
