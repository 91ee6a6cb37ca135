# R72: `verify` exited with 0 for what it could not vouch for

Found by: a reader of the fix of [R51](R51-export-with-evidence-taken-out.md).

**Showed.** An export whose oldest needed segment was cut down, or whose table rested on segments after the kept checkpoint, got `UNVOUCHED` and exit 0. A script took that for proof.

**Cause.** Honest exports can have both. But so can forged ones.

**Fix.** Both fail. `export` warns if retention has cut down a segment that it needs.

**Cost.** The export of a period that is still running no longer verifies by an earlier checkpoint, unless it is [made as of that](R77-a-series-that-was-never-vouched-for.md). Nor does one at the edge of retention, by any.

**Test.** `ExportedSeriesTest.aTableIsOkOnlyIfTheKeptCheckpointVouchesForIt` and `noSegmentOfItsEvidenceCanBeTakenOutOrCutDown`.
