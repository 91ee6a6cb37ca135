# Energy that no record shows

A statement should be within 0.5% of the true energy. On real nodes it was up to 0.8% low, and one pool 2.3%. The guess was that
a battery's fall to zero after a hold runs out is in no record. That was one cause of three.

## The causes

1. **The fall after a hold.** A record closes when its hold ends, and the battery needs its dead time and settling to stop.
   To test this, each such fall was added from the fleet table's true `sim_dead_ms`, `sim_tau_ms` and `sim_gain`, in a real
   `three-failures` drill of 4,000 units. Upward energy went from -0.32% to -0.02%, and the worst pool from -0.78% to -0.21%.
2. **Reversals.** With `shape: sharp` and no event, the statement was 2.9% and 3.9% low, and adding the falls changed nothing.
   In the epoch of a reversal each record holds both directions, and its mean keeps only the difference.
3. **Slow crossings.** Energy is signed by each epoch's sum, but an epoch's records outlast it. Near zero that sum can have the
   wrong sign. A pool with 47 kWh up and 4,799 down was 3.9% low upward, and still 2.9% with the first two estimated.

## The first answer: estimates in columns of their own

| option | why not, or why |
| --- | --- |
| Keep the record open until the battery is at rest | A record is the mean while its command was in force, and outside scorers rely on that. |
| Command zero instead of letting holds run out | A silent unit's hold runs out whatever is sent. |
| Meter the gap, and each direction, in new fields of the record | The only way to a *measured* figure. It changes every maker's agent, the journal, the leaf hash and the proofs, and a unit's two directions are still not the pool's. Not built. |
| Estimate from the record, in columns of their own (0.3.0) | Works on every agent and on all that is already sealed. The metered columns stay what DuckDB sums from an export. |

The fall uses the gain and lag that the row coding already learns from a unit's own records. A reversal is taken as a straight
ramp between the neighbouring epochs' levels, placed so that it gives the metered mean. Its width is the one fitted constant: of
0.33, 0.5 and 0.7 of the lag to either side, 0.7 was kept. Crossings are read from the pool's power by tenths of a second.

Adding the crossings first counted reversals twice (+2.3% and +3.2% on the sharp signal), because later revisions of an epoch
already show part of one. That part is now taken off.

### Its results

Error against true energy, up and down. The virtual runs are 300 units for 900 s. They and the backlog run were used to shape
the estimate. The last drill was not: it has a sharp signal, a silent maker, a flapping maker and a paused coordinator.

| run | metered | with the estimate |
| --- | --- | --- |
| virtual, all links down for 7 s of every 14 | -12.6%, -12.8% | -0.06%, +0.85% |
| virtual, 70% down for 5 s of every 10 | -3.2%, -1.9% | +0.06%, +0.56% |
| virtual, 80% throttled, RegD (down only) | -3.5% | +0.75% |
| virtual, 120 silences an hour, 60% slow units, RegD (down only) | -6.1% | -1.55% |
| virtual, sharp | -2.9%, -3.9% | +0.09%, +0.19% |
| virtual, sharp, 60 silences an hour | -3.7%, -4.6% | +0.48%, +0.57% |
| real, 60,000 units, 680 s of RegD, the backlog run | -0.09%, -0.15% | -0.01%, 0.00% |
| real, 60,000 units, 150 s, sharp with faults (`f1a49b0`) | -2.58%, -2.89% | +0.05%, -0.01% |

Single pools still miss. In the backlog run 21 of the 22 pool directions over 1 kWh are within 0.5%, and the other is the 47 kWh
above, at -1.65%. In the sharp drill 21 of 24 are, where none is by its metered energy, and the worst is -1.38% of 81 kWh.
The lag model has one shape and sees one segment, which probably explains the slow fleet's miss. In undisturbed pools the
estimate overshoots by about 0.06%. The open record that a trip loses is not estimated, and an owner's statement has only the falls.

## The second answer: rebuild each unit's power

The column that is paid was still the metered one, 2.6% low on sharp targets. And the three patches assumed that a record is about one epoch long. On real
batteries a record spans up to five, each unit at its own phase, and signing by the epoch's sum put one pool's upward energy 9.4% low.

All three causes are one: a record gives the energy between two instants, and not its shape. So `UnitPower` draws the shape from the unit's commands and a fitted
response, and adds to each record's span whatever makes it equal the metered energy. A wrong model then moves energy by a second or two, and makes none, but for the fall after a hold.
The other candidate was to log the coordinator's own view of pool power. That rests on late meters, and says nothing of a sealed record.

| step, on 500 units in two pools for 300 s | worst of 36 pool directions | all links down half of the time, 200 units |
| --- | --- | --- |
| metered | -11.2% | -10% |
| a lag and a gain for each unit, from its first 40 records | +1.70% | |
| the same from 200 changes, with six parts to a step | +0.86% | -1.6% |
| a longer tail in the response | worse on real hardware, up to +3.2% | -1.3% |
| **a ramp limit as a third parameter** | -0.91% | -0.6% |

The falls came out a sixth too small, and the guess was a tail that was too short. It was the ramp limit: slow units move 17 to 40% of their rating a second, so a
fall from full power lags far more than the small steps that the fit saw. A coarser grid (48 models for 70) cost 0.2 points there.

The first version paid a fall to a unit that delivered nothing, since a gain of zero looked like no evidence. That has a test.

Errors, up and down. Seed 1 shaped the model. Seeds 2 and 3 were looked at, and changed nothing.

| run | metered | paid |
| --- | --- | --- |
| virtual, 3 seeds of 2 pools: smooth and sharp | to -4.5% | within 0.07% |
| the same, reports every 5 s with a 4 s period | to -4.6% | within 0.19% |
| the same, real hardware | to -4.9% | 23 of 24 within 0.36%. The other is +0.71% of 1.7 kWh, from 46 units whose meters are up to 1.5% off |
| the same, 120 silences an hour and 60% slow units | to -7.3% | within 0.37% |
| the same, all links down half of the time | to -11.5% | 10 of 12 within 0.5%, worst -0.91% |
| that with only slow units | -27%, -31% | -3.1%, -3.5% |
| real nodes, 6,000 real units in 4 pools, sharp, 150 s (`117b9af`) | -1.3 to -9.4% | within 0.22% |
| real nodes, 900 units in 3 shards, sharp, 80 s | -2.4%, -1.5% | -0.05%, -0.02% |

```sh
./tidewell test -DskipTests
java -cp "cli/target/test-classes:cli/target/classes:rig/testkit/target/classes:$(cat cli/target/classpath)" \
    tidewell.cli.archive.EnergyFigures runs "units: 500, pools: 2, duration_s: 300, seed: 2, hardware: real, shape: sharp"
```

### Late commands

The independent audit found a pool paid 1.0% too much, in which commands were 1.8 s late for a third of the run. A record that ended over 1.5 s after the next
proposal was taken for a break, so the next was dated back to its proposal. The late units then seemed to reverse with the others, when they were really pulling against them.
A record now follows its predecessor for as long as the widest fence. The runs are virtual: 120 units, sharp, 240 s, with 80 s of delay, and two seeds.

| 1.8 s late | `fence_ms` | worst direction before | after |
| --- | --- | --- | --- |
| half of the units | 3,000 | +1.54% | +0.22% |
| all | 3,000 | +0.11% | -0.31% |
| half | 1,500 | -0.05% | the same |
| all | 1,500 | -0.97% | the same |

The last row is still a miss. Late commands are refused there until the fence widens, so holds run out, and the first record after a gap has nothing to date it by.
That is the likely cause, and was not isolated. The audit's own run kept no archive, and was not stated again.

### Paid too much

The audit's pools were still paid up to 2.7% too much, in both directions at once. We had blamed late commands. Plotting the running error against true power showed
otherwise: it grew at each large reversal, by the same amount both ways. The model had one shape, with a dead time of 56% of the lag, and the audit's units have none. A sharper
edge than the true one cancels less energy around zero. Our own simulator had hidden this, since all its fleets have about that shape. Reading the code for the same kind gave two more causes.

| cause | remedy | virtual run, sharp, a fresh seed | before | after |
| --- | --- | --- | --- | --- |
| One shape of response | Two more in the fit, which costs 40% more | no dead time | +0.74% | +0.06% |
| | | nearly all dead time | -1.46% | -0.19% |
| A fast clock pushed a unit's records ever later, by up to 3.5 s | Each record may be 0.1% shorter than it says | 90 minutes | -0.29% | -0.03% |
| The first record after a gap was dated to its proposal | A backward pass dates it by its successors | all commands 1.8 s late, two seeds | -0.48, -1.30% | -0.10, -1.58% |

The last remedy is right, but did not mend its case. With all commands late, no record is prompt, so nothing dates any of them.

A last 0.5% in the audit's worst pool came from a trip. The units that lost their records had pulled up while the rest pulled down, so the record showed a downward
delivery that never was. Such power is now taken off where it opposes the rest, and never added. That errs low by design. On two recorded audits, the eight pool directions went from
between -1.9 and +2.7% to between -3.2 and +0.1%, with many trips in three minutes.

Tried and dropped: a prior that a unit's gain is near 1, to tell a slow unit from a weak one with few records. It gained 0.2 points on the audit's slow units, and overpaid a flapping real fleet by 1.6%.
With every link down half of the time, errors stay between -1.2 and +1.0%. Only an energy counter in the record that also covers the gaps would end the estimating.

That did not end it. On the audit's real hardware, later runs were still paid up to 1.6% too much in one direction, and one pool 12% too little, with 379 records lost to trips. Neither is traced.
Keep-alives make a lost record up to four times as long, and leave fewer records to fit.

### Cost, and what is left

A fit costs about a millisecond of CPU for each unit, so it is made once for a statement, and from fewer changes in a large log.
The record that a trip loses is still not paid: nobody metered it, and nobody knows when it ended.

The estimate went into `delivered_*` and not into new columns, because that is the one that programs pay. `estimated_*` stays, at 0, so that those which added it do not count twice.
