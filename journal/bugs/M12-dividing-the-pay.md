# M12: Owners' delivered energy was called what is paid

Found by: the outside review of 0.4.0.

Owners' `delivered_*` summed to 8 to 229% more than the pool's, and the docs called both "what is paid".

**Cause.** Units pull against each other. That nets out of the pool's power, and not out of each owner's records.

**Fix.** The docs name `energy_share` as the one figure by which the pool's pay is divided, and it sums to one. The columns keep their meaning.
Up less down now agrees, since both statements follow the same commands through the same model. Before, the owners' falls were fitted apart and cut at each quarter-hour.

**Tests.** `OwnersAndPoolAddUpTest`, and the month's shares in `StatementTest`.

**Left.** Without a schedule, what is taken off the pool for a lost record is taken off no owner.

**Cost.** The owners' statement follows every unit's power as the pool's does, and under a schedule it works out the pool's statement as well. Whoever divided pay by `delivered_*` must change to `energy_share`.
