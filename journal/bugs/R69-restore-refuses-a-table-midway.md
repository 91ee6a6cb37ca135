# R69: `restore` refused a wrong table only midway

Found by: a tester of the operator's tools, on real processes.

**Showed.** A table of pools with an unknown column got "nothing was done", and the advice to use `--ignore`, which `restore` lacked. The pools had been made, and stayed lost until the next run.

**Cause.** The tables were first read by the node, once the fleet was loaded.

**Fix.** The command first gives the running fleet, the backup's and both tables to a catalog in its own memory (`RestorePreview`). So it also finds what is wrong only beside the backup, such as a retired unit, by the code that the node has.
It takes `--ignore`, `--zone` and `--odd-ratings`.

**Cost.** With a table, the command holds the fleet once more in memory. The running nodes have become the cluster by then, which a wrong table does not undo.

**Test.** `BackupTest.aWrongTableIsRefusedBeforeAnythingIsRestored` and `soIsOneThatIsWrongOnlyBesideTheBackupsFleet`.
