# K310: A split or a restore dropped open loads from the bounds of pay

**Found.** The sweep of 0.8.0.

**Showed.** Four units with no timer went on discharging after their agents had died, and the pool was split or restored. Their owner's upper bound for the next day was 0.

**Cause.** A seal carried only the loads of its own log's commands, and none of a retired slot.

**Fix.** A seal also takes the bounds of the log's rows, for units that gave no record in its segment. Heirs and restored logs have such rows already. A retired slot keeps its open load for as long as its row.

**Test.** `UncountedEnergyTest.aNewOrRestoredLogHasItFromItsRow` and `aRetiredSlotHasItForAsLongAsItsRow`.

**Cost.** After a restore the bounds have such a unit's whole rating both ways. A period that begins with a log's first segment was [K401](K401-first-segment-lacked-an-open-load.md).
