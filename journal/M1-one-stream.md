# M1: A checkpoint lowered what is paid

The same rows were paid up to 17% less if they were sealed every 6 s, and any reader can ask for a seal.

**Cause.** Dating, the fit and the end of a lease were worked out inside one segment. A lease that ran out at a border lost its fall, and a refused
command after it was deducted as a lost record, for its whole hold of 10 s.

**Fix.** A row becomes a `Command` that knows nothing of its segment, and refused ones are left out. `UnitStream` takes a unit's commands in order and
settles them by minutes of the clock, looking 20 s ahead. Only selected revisions are read. A lost record is deducted for 2 s at most, since its lease is in no row.

**Tests.** `MeteredEnergyIsNotTakenOffTest`, and `HoweverItWasSealedTest`, which wants both statements equal cell for cell.

**Tried.** Carrying only the lease over a border left 2 to 6% in the first test, from dating and the fit.

**Cost.** Issued days get a correction. Each unit keeps up to 80 s of commands in memory, fitting uses one thread, and `owners.csv` now follows every unit and reads a quarter-hour on each side of the day.
