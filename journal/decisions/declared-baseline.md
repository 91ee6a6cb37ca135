# A baseline that is declared ahead

## The problem

Some operators judge total power against a baseline that was announced a minute before. A trial of 0.7.0 found that the live baseline moved by more than
the band within a minute in 63% of seconds, so forwarding it late would miss most targets. The pool has to steer to what it announced.

## How it reaches the units

These were weighed against the code, and only the last was built.

| option | against |
| --- | --- |
| Each agent holds its own baseline for the lead | Every agent and the unit protocol would change, and each battery would make up its own house's noise, which mostly cancels in a pool. |
| The planner steers total power | Its estimates, proofs and records all speak of power beyond the unit's baseline. All would need a second meaning. |
| **Each epoch's scheduled power is the declared baseline less the houses' power** | It is fixed for the epoch's 2 s, while the houses move. |

Epochs with a [scheduled power](energy-schedule.md) already go on without an operator, through shards, and into the statements. Only the part that was traded had to be told apart.

A revision carries only the seconds that it newly declares, and the state keeps the first value of each. Repeating all 300 in every revision would have needed no state, and about a kilobyte a revision.
Values are logged 10 s before they are announced, so a failover leaves no gap. That makes the forecast 10 s older.

## What stays true

**Proof.** A proof is of the units' power beyond their baselines. `BaselineDrift` widens it by the range of what the declared baseline needed during the target's time, plus the largest recent step for what no reading shows yet.
Shifting each tick of the proof by the reading of its time would prove more, but baselines come once a second and with no bound on their lag.

**Silent units** leave the live sums, but their houses go on. Without their last baselines, a maker's outage would have the rest make up its houses' whole power. They may have tripped instead, so all of that sum is doubt.
A successor's planner has never heard them. Putting baselines into the lessons would have changed every pool's checkpoints. Every replica gets the leader's figures anyway, so each keeps the forecast and carries the sum across a takeover.

**The forecast** is the mean of the last 10 s. No other was tried. A trend would help at sunrise, and a pull to a longer mean would suit the simulated houses only.

## What it costs

Seeds 811 to 813, one pool of 5,000 units, scored on true total power. Nothing was tuned on them. Each pair is with no lead, and with 60 s.

| family | delivered, % | called `met`, % | false alarms, % | energy through the batteries |
| --- | --- | --- | --- | --- |
| `real-calm` | 100, 100 | 98, 99 | 0, 0 | 1.00, 1.10 |
| `real-everyday` | 100, 100 | 91, 81 | 0, 1.6 | 1.02, 1.07 |
| `real-three-failures` | 96.4, 96.4 | 64, 63 | 0.7, 3.5 | 1.05, 1.16 |
| `real-failovers` | 99.0, 99.7 | 51, 27 | 4.2, 23.5 | 1.21, 1.24 |
| `maker-outage` | 100, 100 | 89, 70 | 0, 4.3 | 1.00, 1.01 |
| `share-trip` | 94.6, 94.6 | 100, 75 | 0, 0 | 1.00, 1.01 |

No run had a false `met` or a silent miss. The last column has the corrections' own energy, also of the 95 s before the first target. The table is from before the two mends below.

## False alarms around failovers

The first guess was that a new leader has not heard its slowest units. That adds only 10 to 20 kW of doubt. A trace of each replica's doubt showed another cause.
A leader that is cut off sees a third of its units fall silent, and has 700 kW in doubt. Back as a follower, it read that its successor had never heard five units, and kept all 700 kW for those five. It raised alarms for 20 s once it led again.
Now only the share of the silent units that the successor lacks passes on.

The trace also showed a forecast error of 1,800 kW after a start, which came off firm power for a quarter-hour. It was the units connecting. The forecast now begins afresh while new ones do, in its first 20 s, and the error is 57 kW.

| `real-failovers`, 5,000 units | false alarms, seeds 811 to 813, % | fresh seeds 821 to 823, % | called `met` there, % | delivered there, % |
| --- | --- | --- | --- | --- |
| before | 20.4 | 29.7 | 30 | 98.0 |
| the first mend alone | 7.2 | | | |
| both | 8.2 | 9.2 | 37 | 97.3 |
| no lead | | 1.9 | 50 | 97.3 |

What is left is scattered. Most of it is around targets near zero, where the houses' own movement fills half of the band. A pool with no lead never reads this forecast.

With 500 units, `real-calm` on the same seeds delivered 92.7% in place of 100. The houses' movement grows with the root of the count, and the band with the count itself.

In the simulator a unit that trips keeps its baseline. If its baseline goes too, the pool is off by that much for as long as the unit is silent, and can only say `unconfirmed`. `DeclaredBaselineTest` has that case.

[A later decision](baseline-has-a-time.md) gives each baseline a time, and replaces the costs above.
