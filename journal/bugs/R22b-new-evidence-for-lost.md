# R22b: New commands made up for lost ones in a correction

This page tells how it stood in 0.5.0. What it leaves open was closed by [a later rule](../decisions/corrections-rest-on-the-same-record.md).

Found by: a tester of the fix of [R22](R22-correction-after-a-restore.md).

**Showed.** On a real node. A day was issued unfinished, the pool was restored, and went on in that quarter-hour. A correction then took back 86% of the upward energy.

**Cause.** Only the pool's counts were compared, and more of anything hid a loss.

**Fix.** The last issue is first made again as of its own segment. If its counts come out, the chain has only grown. Otherwise each owner must have, in each quarter-hour, the very same number of commands, and no fewer records or availability.
A month also sums each issued day that lies beyond its source's end.

**Tests.** `CorrectionAfterARestoreTest.newCommands...`, `norOneOwners...`.

**Cost.** A correction makes the owners' table twice.

**Still open.** One owner's late records hide as many lost ones of the same quarter-hour, since an issue has only counts. `norThoseOfTheSameOwner` is expected to fail.
Refusing every correction from another chain would end that, and bring R22 back.
