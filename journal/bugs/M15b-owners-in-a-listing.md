# M15b: Today's listing left a former owner in a restored fleet

Found by: a tester of the operator's tools.

**Showed.** On real nodes. After a backup, one unit's owner was cleared, and another was sold and then promised to a third. `restore --units` with today's listing exited with 0, and both were paid to the backup's owner.

**Cause.** No owner was listed as an empty cell, which means "as it is". `former_owner` was read only for a new unit. `restore` also dropped the warnings of its tables.

**Fix.** A listing says `(none)`. With a change to come, `former_owner` is the owner from now until then. `restore` prints the warnings.

**Test.** `OldListingTest.itBringsTodaysOwnersToAnOlderFleet`.

**Cost.** A program that reads the CSV of `units list` sees `(none)` where the cell was empty.
