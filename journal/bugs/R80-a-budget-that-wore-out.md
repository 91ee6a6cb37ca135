# R80: A sound unit's budget of records wore out

Found by: a tester of the fix of [R30](R30-invented-records.md), by reading.

**Showed.** In a test, a unit of which one record in ten was logged twice had no budget left after 1,280 commands. Its records would then have come ever later.

**Cause.** The 128 spare records were never renewed.

**Fix.** While any are used up, each command wins one back.

**Test.** `IssuedCommandsTest`.

**Cost.** A unit can have two records stored for each command, where it was one.
