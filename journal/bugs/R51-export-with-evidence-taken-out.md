# R51: An export verified with its series emptied (fixed)

Found by: a tester of the operator's tools, on real processes.

**Showed.** The settled columns of `series.csv` were emptied, and the newest file of the evidence was deleted. `verify` said `ok`, with a kept checkpoint.

**Cause.** An export has only the link of each segment that it does not need, and `verify` did not know which were needed. It relied on the readers to refuse. The one that finds the pages took a bare link for "no pages". Those of a standing target and of notices could also pass over one.

Beside it, by reading: a table was `ok` though it rested on segments after the kept checkpoint, which anyone can add.

**Fix.** One class says which segments an export needs. The node sends those, and `verify` fails if one is gone, or is cut down where retention cannot have done that. The reader of pages refuses a segment without its rows. A table is `ok` only if it comes out the same as of the kept checkpoint, and otherwise `UNVOUCHED`.

Nothing in an export shows whether its oldest needed segment was cut down by retention or by hand. `verify` names such a segment as `UNVOUCHED`. Both kinds [fail](R72-unvouched-and-exit-0.md).

**Cost.** With a checkpoint that is older than the export, each table is made twice.

**Test.** `ExportedSeriesTest.noSegmentOfItsEvidenceCanBeTakenOutOrCutDown` and `aTableIsOkOnlyIfTheKeptCheckpointVouchesForIt`.
