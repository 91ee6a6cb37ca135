# M19: A few batteries that reverse in an instant delivered more than a statement's high bound

Found by: the node world's first check of statements.

**Showed.** Pools of 6 to 10 batteries with a dead time and no ramp, under targets that are drawn anew every 2 or 4 s. A third of their figures were above `_high`, by up to 3%.
200 such units without counters were paid 0.59% too little. In the audit's run 11028, a pool with a single turn lay 0.8% under `_low`.

**Causes.** The fit compared shapes only on its grid of lags, where a sharp step loses to any shape that smears it. And the pool's bounds had nothing for what cancels at a turn between two readings
of a meter. They allowed a share of the energy in its place, which is too little where turns are many or the energy is small.

**Fix.** Shapes are compared between the grid's lags, and [each turn has bounds of its own](../decisions/bounds.md#turns). Such a handful is still paid about 1.4% less than it gave, within its bounds. Its counters lack some of that.

**Tests.** `StatedEnergyTest`, and the node world's check `PAID`.

**A lone unit.** In seed 52 a load of 421 ms turned within one count, and its pool lay 86 J above `_high`. The bounds of a turn come from the curve, which lacked what had cancelled.
They now reach at least to the root of the summed squares of what each unit's jump can cancel. Pools of 120 units are as wide as before (`BoundsTest.soDoThoseOfAPoolThatOneUnitTurns`).

## An owner's lone turn

Found by: seeds 2001520107 and 4000000105 of the node world, at a405aadf. An owner with few turns lay 65 J and 378 J above `_high`.

**Causes.** The margin of a turn shrinks as the unit's fitted turn gets slower, and the first unit's few records fitted a slower turn than it had. The second unit's turn had no margin, since its record was not tied to the one before.
By reading, neither had a turn with another command between its two directions.

**Fix.** The margin is that of the sharpest response which the records do not rule out, at two sigma. And a turn begins at any power that the unit may have had in the last half second, whatever lay between (`Turns`). No paid figure changes.

**Tried.** The margin of a jump for each unit's first turn took owners' bounds to 1.14%, and one jump in each five minutes to 1.10%. `CountedEnergyTest` allows 1%.

**Cost.** Owners' bounds in the two widest runs of `CountedEnergyTest`. The flat least margin of a turn had stood in for a poor fit, and is halved.

| | behind late meters | under overload |
| --- | --- | --- |
| before | 0.975% | 0.955% |
| turns across commands and records, alone | 0.976% | 0.957% |
| the sharpest response at three sigma, alone | 1.023% | 1.069% |
| both, with a least margin of 50 ms in place of 100 | 0.856% | 0.968% |

Three sigma took a third run to 1.015% once the planner had changed, where the old margins gave 0.942%. Two sigma gives 0.947%.

On eight fresh seeds of 120 units, the meters as the test samples them lay above `_high` in 483 of 1,920 directions before and in 477 after, at three sigma, by 0.13 Wh at most in both. That is within the sampled noise that the test allows.

**A start that is not settled.** Seed -39 then lay 420 J above `_high`. The fit takes a unit to be settled at its first setpoint, and that record had lasted 26 ms. So the true jump missed the next records, and was ruled out. A model may now miss by that much more. The best fit keeps that bias, since mending it moves paid energy in time.

**Test.** `LoneTurnTest`, with a case for each of the three, and that seed of `CrowdedNodesTest`.

## A modelled fall that went past zero

Found by: seed 92 of the node world, at 2a1a5ec8.

**Showed.** A pool of one unit gave 12.2 kJ up, and its `_low` was 16.6 kJ. The unit was charging when its lease ran out and it was retired, so no counter ever showed that fall.

**Causes.** Its first minute had eight records with small steps, which fitted a lag of 7.1 s. The next fitted 0.26 s. The later steps overtook the earlier ones,
so the model fell past zero, and drew about 725 W of discharge for 9 s. And a fall's doubt was its net energy, spread evenly over its first 3 s, wherever the fall itself was drawn.
So whatever lay later, or above that even level, stayed in `_low`.

**Fix.** A modelled fall is paid only in a direction that the last record's setpoint or mean had. And at each instant its doubt reaches at least to zero.
The even doubt stays, since it was calibrated to cover a fall that is slower than the model.

**Left.** A step keeps the timing of the fit that it was drawn with. So a poor first fit still misplaces energy within records, and can draw a fall too long, which is paid but is not in `_low`.

**Whose doubt.** In seed 1005070194 a unit tripped, and was sold before its next command. The fall was paid to the seller, and its doubt went to the buyer, so the seller's `_low` was 245 J above the truth.
The doubt now goes to the account that is paid. That also mends a fall whose next command lies in another quarter-hour.

**Test.** `ModelledFallTest`, with that unit's records.
