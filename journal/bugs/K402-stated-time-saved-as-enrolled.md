# K402: A backup without the catalog saved a stated time as the enrolled one

Found by: reading the mends of [the load in force](../decisions/load-in-force.md).

**Showed.** A unit that was enrolled with 1 s, and whose agent stated 60 s, was saved as enrolled with 60 s. After a restore its agent could not take that back. No load was lost by it.

**Cause.** Such a backup reads `roster.csv`, which lists the longer of the two.

**Fix.** `moves.bin` also has the units whose stated times are longer, and the backup saves each time as what it is.

**Test.** `RosterOverlayTest.aTimeThatOnlyItsAgentStatedIsNotSavedAsTheEnrolledOne`.
