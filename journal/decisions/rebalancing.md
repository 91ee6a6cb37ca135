# Bringing a pool back to half charge

A pool should drift toward a charge from which it can deliver both ways. The split already evens out charge between units. For the pool as a
whole there were three ways. The figures are arithmetic, for a pool with 2.4 times its sold power, two hours of storage, and a mean target of half the sold power.

| way | energy moved in an hour | cost |
| --- | --- | --- |
| Aim off the target, by the 0.3 of a band that steering allows | 0.1% of capacity, while losses alone take 0.5% | An energy error of 0.9%, which about doubles it on RegD, and all the margin on one side |
| Shift the units' baselines | any | That is energy which the owners' suppliers did not schedule. Only a trade can cover it. |
| Advise the shift, and leave the trade to the operator | any | None in delivery. Nothing happens unless someone acts. |

The first cannot even make up the losses, and the second is not the dispatcher's to decide. So the status has `rebalance_kw` (8c67e9e).
Nothing acts on it, and a pool on a one-sided signal runs empty, with `short` notices, unless its operator does.
The trade itself came later, as the [energy schedule](energy-schedule.md).
