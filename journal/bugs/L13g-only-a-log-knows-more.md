# L13g: An old catalog was changed and backed up before a pool's log was heard

Found by: the authors of the fixes of L13e and R6f, by reading.

**Showed.** In virtual time, every node's copy of the catalog went back, and only a pool's log had the last change. Until that pool had a coordinator, changes were confirmed on the old state.
A backup in that moment, or while a node that knew more was silent, saved the old fleet and exited with 0. A restore would then have given the lost units' slots to others.

**Cause.** [A leader in doubt](L13e-changes-on-old-disks.md) waited for the nodes' copies and not for the pools' logs. It served the fleet whatever its doubt. `backup` compared a fleet with the record only if it came from a roster.

**Fix.** The leader also waits until each pool and shard has had a replica that caught up, or has only empty logs. A change is held for up to 6 s meanwhile. `GET /v1/fleet` is 503 while there is any doubt, so `backup` takes the rosters and exits with 1.
It does the same if the fleet lacks a slot that the record has, which covers a wrong word for the disks.

**Tests.** `StartOfAllTest.nothingIsConfirmedOrSaved...`, `WholeBackupTest.aFleetThatLacksUnits...`.

**Left out at first:** [a pool that is on no list](L13i-pool-on-no-list.md).

**Cost.** After most members restart together, a pool that stays without a coordinator holds up all changes until `tidewell vouch` is run for the members.
