# R77: An export's series was `UNVOUCHED` by a checkpoint from after its period

Found by: a tester of the operator's tools, on real processes.

**Showed.** It was so whenever the pool had sealed more between the checkpoint and the export.

**Cause.** The newest segment says where the pages are. The export lacked the one that was the newest at the checkpoint.

**Fix.** An earlier segment does as well if every page of the period was final by then. For any other case, `export --checkpoint` reads the record as of that file.

A tester of the fix got empty tables by a checkpoint from before the period, with no word. Both commands now say when the evidence ends before its period does.

**Test.** `ExportedSeriesTest.soIsASeriesWhosePagesWereFinalByThen` and `anExportAsOfTheKeptCheckpointIsVouchedForThoughItsPeriodRuns`.
