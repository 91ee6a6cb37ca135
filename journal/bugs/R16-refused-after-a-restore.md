# R16: After a restore, commands that were applied were called `refused`

Found by: a tester of backup and restore.

**Showed.** Most of a backup's last commands, whose records came only after it, were `refused` in a live query and `unheard` as of the same moment. Which ones changed from read to read.

**Cause.** A query takes a unit's next record from the evidence of later segments, and a seal lists the units whose next record must go there. A restored log began with an empty list.
So a unit's first record in it, which is marked as proving nothing, was not in the evidence, and some later one was taken for the next.

**Fix.** After a restore every unit counts as open, since the start of the record.

**Test.** `FateAcrossARestoreTest`.

**Left out at first:** [a record that 0.4.0 sealed](R16b-sealed-by-the-release-before.md).

**Cost.** Each segment that has some unit's first record after a restore is read by every query of an earlier time, and goes into its exports.
