# R75: A restore went wrong with today's tables in four ways

Found by: a tester of the operator's tools, on real processes. The last was known from [R25](R25-the-backups-sign.md).

| showed | cause | fix |
| --- | --- | --- |
| A lowered `sold_kw` was refused, and every pool stayed lost. | [R65](R65-sold-power-below-an-award.md) held it against the backup's awards. | Those are cut to it, with a warning. |
| A sale since the backup was refused. | Its `owner_from` had passed. | It counts from the restore, with a warning. A tester of the fix found the same of a planned sale that had been moved, so the table replaces that too. |
| One damaged pool with shards kept the sound ones lost, and was not named. | It could not confirm the table, and that ended the command. | The restore goes on once the table is stored. Each pool's problem is named however it ends. |
| A unit that was suspended since the backup got load for some seconds. | Its table comes last, since it gives out slots. | Its suspensions go before any pool's record. |

**Test.** `TodaysTablesTest`.

**Cost.** With `--units` too, a pool without a record takes no target before the restore ends.
