# M140: Rows that a wrong clock had dated did not say so

Found by: node seed 910055.

**Showed.** Two nodes started with clocks 4.75 hours apart. Commands were dated by the wrong one, and `settlement.csv` had no mark.

**Cause.** Only statements and the series showed `time_in_doubt`. Notices, changes and roll calls did not store it. A node that had not yet compared its clock with its peers' set none.

**Fix.** One question to the clock, `isInDoubt`, marks all that it dates, and every table ends with that column. An owner's proof lists such commands, outside its hashes.
The node world lets a marked command be off by just what a clock had been set wrong by, and holds any other to true time.

**It also moved sound rows.** In seed 3, three revisions were dated 850 ms late. A unit's clock ties its records together, so they moved all of its run, for minutes on either side. Units that were moved differently seemed to pull against each other, and the pool lay 0.4% above its bounds. A disputed time now dates no undisputed record.

**Cost.** A column. Clocks that are all wrong alike still cannot be told from right ones.

**Test.** `TimeInDoubtTest`, `StatementTest.parquetMarksTheRowsWhoseTimeIsInDoubt`, and the node world's check `RECORDED`.
