# R74: A correction took a day's trades back, or was barred for no reason

Found by: a tester of the operator's tools, on real processes.

| showed | cause | fix | in `CorrectionAfterARestoreTest` |
| --- | --- | --- | --- |
| After a restore, an issued 100 kWh of a stopped day became 0. | A trade makes no revision, so the grounds did not show its loss. | They have the first revision after the day. A record that has it has all before it. | `norOneThatLacksATradeOfARest` |
| After a restore, `_low` rose above the truth. | The grounds lacked [the next day's doubts](M29-a-very-late-doubt.md). | Each has a row. | `norOneThatLacksADoubtOfTheNextDay` |
| A day that was issued early could never be corrected. | Its grounds had the last revision before the day, and a later one took that place. | That row is gone. | `anOrderThatWasLiftedBeforeTheDayBarsNoCorrection` |
| Past retention, a resting day was corrected to empty cells, and its month could not be summed. | Nothing compared what an issue knew. | A correction empties no cell of the schedule. A month's sum of such a cell is empty. | `norOneWhoseTradesRetentionHasTaken` |

**Cost.** After a restore, a day's issue also stands if only the first revision after that day was lost.
