# P120: Healthy units stayed unreachable for as long as their pool was stopped

**Showed.** A pool was stopped, and its units were paused for 30 s. Two minutes later 150 of 219 were listed as `commands_lost`, and usable power was 413 kW for about 1,880.

**Cause.** The last commands were lost in the silence. Only a command that gets through ends that finding, and a pool at rest sends none.

**Rule.** A loss that the unit's own silence explains ends 15 s after the silence, unless a command has been sent since. A pool that is being steered tries such a unit every 3 s, so it is not affected.

A unit that lost commands while it reported stays listed, since nothing speaks for it. To forget that too would overstate firm power. To go on probing would keep a stopped pool writing revisions for one broken unit, and shards have no leave to command at rest.

**Cost.** None in delivery.

**Test.** `SilenceAsAPoolStopsTest`, `DashboardOfRealUnitsTest`.
