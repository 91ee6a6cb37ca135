# Backups that run by themselves

No timer shipped, and nothing showed that backups had stopped. None of these options was measured.

| who takes it | against |
| --- | --- |
| A node, by a setting | The copy would share that node's fate, and its disk and processor with dispatch |
| **A systemd timer on another machine** | One more machine, and a script |

| who knows its age | against |
| --- | --- |
| A file for node_exporter on the backup machine | It needs another exporter, and the series vanishes with the machine that failed |
| The catalog | A stored format, and a majority, for one number that may be lost |
| **Every node, which is told and keeps it in a file** | A node that was away shows an older time, so the alert takes the least |

Only a backup with every pool counts, and it is as old as its oldest pool. A time to come counts as now.

The off-site copy is restic's, and Tidewell holds no code for any store. The script copies a backup that lacks a pool too, since the rest is worth having, and does not report it.
It forgets old snapshots and does not prune: segments are only ever added, so there is next to nothing to free.

The unit files were checked with `systemd-analyze verify`, and their command is run by a test with restic 0.14 and a local repository. No systemd has run them, and no remote store was tried.
