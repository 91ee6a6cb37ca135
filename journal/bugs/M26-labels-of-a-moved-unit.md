# M26: A moved unit kept its old labels in the pool that it had left

Found by: a tester of pay.

**Showed.** A unit's `connection_id` was corrected after its move. Its former pool gave its energy under the mistyped one.

**Cause.** A query took labels from that pool's slots, and a slot that was left keeps those of its last day.

**Fix.** Such a unit has the labels of its present slot, in whichever pool (`ClusterLogs.labels`).

**Test.** `MovedUnitsTest`.

**Cost.** A query by label of a pool that a unit has left also lists the other pools' units.
