# R69: `restore` refuses a wrong table only midway (open)

Found by: a tester of the operator's tools, on real processes.

**Showed.** A table of pools with an unknown column got "nothing was done", and the advice to use `--ignore`, which `restore` lacks. The pools had been made, and stayed lost until the next run.

**Cause.** The tables are first read by the node, once the fleet is loaded.

**Not yet tried.** Check both tables before anything is changed, and take the options of `apply`.

**Test.** `BackupTest.aWrongTableIsRefusedBeforeAnythingIsRestored`.
