# M19: A few batteries that reverse in an instant delivered more than a statement's high bound

Found by: the node world's first check of statements.

**Showed.** Pools of 6 to 10 batteries with a dead time and no ramp, under targets that are drawn anew every 2 or 4 s. A third of their figures were above `_high`, by up to 3%.
200 such units without counters were paid 0.59% too little. In the audit's run 11028, a pool with a single turn lay 0.8% under `_low`.

**Causes.** The fit compared shapes only on its grid of lags, where a sharp step loses to any shape that smears it. And the pool's bounds had nothing for what cancels at a turn between two readings
of a meter. They allowed a share of the energy in its place, which is too little where turns are many or the energy is small.

**Fix.** Shapes are compared between the grid's lags, and [each turn has bounds of its own](../decisions/bounds.md#turns). Such a handful is still paid about 1.4% less than it gave, within its bounds. Its counters lack some of that.

**Tests.** `StatedEnergyTest`, and the node world's check `PAID`.
