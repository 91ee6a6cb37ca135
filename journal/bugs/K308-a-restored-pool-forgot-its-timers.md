# K308: Restoring a lost pool forgot its units' timers

**Found.** The sweep of 0.8.0, for stated times. `TransitionsUnderLastingLoadTest` showed the same for enrolled ones, and for a unit on its way to another pool.

**Showed.** A fifth of the agents died under load, and the pool's log was lost and restored while the catalog lived. It gave 119 kW for 100, with every verdict `met`.

**Cause.** `FleetRestorer` took the backup's stated times only for a pool with no units. And a lost log is founded anew before the restore comes, so its planner had long decided that no other log had loaded its units.

**Fix.** The catalog takes those times for every pool that waits for its record. A planner presumes its unheard units' ratings whenever the pool's leap rises. That includes a retired slot whose unit has no next slot yet, which the restore marks as `moving`.

**Test.** `LoadOfALostLogTest` and `SavedFleetTest.suchAPoolGetsTheTimesThatItsAgentsHadStated`.

**Cost.** Such a pool errs low as one in a restored cluster does. Putting the times into the log's `Restoration` would have needed a new format of the data folder, and a second way into the planner.
