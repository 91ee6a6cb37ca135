# M1: A checkpoint lowered what is paid

Found by: the outside review of 0.4.0.

The same rows were paid up to 17% less if they were sealed every 6 s, and any reader can ask for a seal.

**Cause.** Dating, the fit and the end of a lease were worked out inside one segment. A lease that ran out at a border lost its fall, and a refused
command after it was deducted as a lost record, for its whole hold of 10 s.

**Fix.** A row becomes a `Command` that knows nothing of its segment, and refused ones are left out. `UnitStream` takes a unit's commands in order and
settles them by minutes of the clock, looking a minute ahead. Only selected revisions are read. A lost record is deducted for 2 s at most, since its lease is in no row.

**Tests.** `MeteredEnergyIsNotTakenOffTest`, and `HoweverItWasSealedTest`, which wants both statements equal cell for cell.

**Tried.** Carrying only the lease over a border left 2 to 6% in the first test, from dating and the fit.
With half the units' commands 1.8 s late, one run was paid 0.8% too much: the short record with which a unit catches up was taken for a lease that ran out, so it dated nothing before it.
Without that mistake it is 0.4% when looking 20 s ahead, and 0.1% with a minute. But with all units late, each step dates only some of them rightly, and takes that run from 0.7% low to 1.1%, and to 2% with two minutes. [M1b](M1b-all-commands-late.md) mends that.

**Cost.** Issued days get a correction. Each unit keeps up to two minutes of commands in memory, fitting uses one thread, and `owners.csv` now follows every unit and reads a quarter-hour on each side of the day.
