# L55: Schedules could make the directory too large to send

Found by: a tester of the log, by reading.

**Showed.** In a test, tables of awards were taken until the directory had over 64 MiB. No empty node could have got it.

**Cause.** Each pool's schedules and waiting changes had a bound, and their sum over all pools had none.

**Fix.** A schedule is refused if it takes the directory past 48 MiB, and a change of pools, units, limits or tests past 56 MiB (`DirectorySize`). A change that does not enlarge it is always taken.

**Test.** `DirectorySizeTest`.

**Cost.** That is about 1,600 pools with full schedules of awards and trades. Each request sums the sizes of all rows.
