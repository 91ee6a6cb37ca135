# P57: A jump can bring over 3% of unasked power

Found by: judging [the ceilings' cases](../decisions/ceilings.md) by unasked power.

**Showed.** With no fault, up to 7% of the sold power for a second or two: in about one run of ten where every unit rings by 30%, and in one of a hundred with 40 real units.
So do 10 of the gate's 870 runs, in six families, and the worst by 8.9%.

**Cause.** In the three runs that were traced, the estimate was 9 to 10% of the sold power off true power. It had learned too little ringing, or took units for slower than they were.

**Tried.** [The bound on loads](../decisions/a-bound-on-opposed-loads.md) took such runs from 5 to 2 of 24, and from 5 to 1 of 100. Staying short by the readings' recent errors left the worst as it was, and cost slow fleets 16 points.

**A pool's first target** is passed by up to 12% if every unit rests for 2 s before it turns, and by 3.5% with meters that are read once a second. Nothing is learned yet, so lagging units are asked for more, and then catch up at once.
Staying short by 1.5 times the readings' errors, up to 35% of what is on its way and only in the first 10 s, took both under 2%. It is not in: it slowed every pool's first target, and cost `SubstitutionTest` one.
Doing so only after errors of 8% of the sold power left 4%. Less overdrive changed nothing.
On real processes, a tester of the fixes saw 24 such homes pass their first large reversal by 30%, and once a first target behind slow meters by 39%.

**Traced again,** those runs had these causes. [The decision](../decisions/overdrive.md) has the costs.

| cause | fix |
| --- | --- |
| Setpoints summed to 10 to 17% over the target, for units that were wrongly taken for slow or weak. | A bound on that sum (`Overdrive`). |
| In a jump, moves that had only begun replaced all that a kind's fit rested on. It forgot its ringing within a second. | Only half may be open, and ringing is remembered for 15 s. |
| Stopping short for ringing ended with the next target, and the rest came as one step, which rang too. | It lasts across targets, and the rest is a ramp. |
| Readying loads of 15% of the sold power came at once, as rests of unknown length ended. | All but a band of them are faint until one has ended. |
| The silence of a few units was dated early, so renewals that had landed were taken for lost. | It is dated late by two standard errors. |
| A reversal reached a maker as it was cut off, or a large silent unit stopped 0.3 s late. | `StandingOrders` counts on both. |

A rule for lone large units alone mended one run of `tiny-outage`, and not the next. Dating replaced it.

**Left by those.** Pools of 24 homes with late meters: about one run in fifteen, by up to 6%. Steering trades load between units whose response it has wrong, which no bound on the sum sees.
With 40 real units, or units that all ring, about one run in 400 passes 3%, by up to 5.4%. Which seed does so moves with each change of timing.
On real processes, a tester of the fix saw 200 ringing homes pass their first target by 15% of the sold power, where it was 22%, and 40 of them by up to 9.5%. No reading has shown their ringing by then.

**Tried last,** on fresh seeds: every unread move stops short by a fixed share, whatever the pool's size and however well it is known. It is not in.

| case | runs over 3% now | with a quarter | with 35% |
| --- | --- | --- | --- |
| First target of 200 ringing homes behind late meters, 30 runs | 30, worst 8.6% | 8, worst 5.8% | 6, worst 10.3% |
| Reversal of 24 real units, 150 runs | 3, worst 6.8% | | 9, worst 8.7% |

With 35%, 120 real units on a sharp signal delivered 75% of their targets, and not 94%. In the tiny pools the excess comes 4 to 9 s after the jump, when stopping short is over.

**Fix.** [A bound on the worst case of each unread move](../decisions/worst-case-of-a-move.md) has the causes that were left, and mends them. [A start from rest](P190-a-start-from-rest.md) is of the same kind.

**Tests.** `UnaskedPowerOfFamiliesTest`, and `OvershootWithoutFaultTest`, above all its `noJumpBringsUnaskedPower`.
