# A correction has every command and record of the issue before it

**Problem.** After a restore, a correction could take back pay for lost records. Two fixes [compared counts](../bugs/R22b-new-evidence-for-lost.md), ever finer, and a late record still hid a lost one of the same owner and quarter-hour.

**Rule.** Compare the things and not their number. Each day's issue keeps `grounds.csv.gz`: a digest of each revision's commands, and the commands that have no record.
A correction needs every one of those digests, and may lack no record of those revisions that the issue had.

| option | verdict |
| --- | --- |
| No correction from another chain | Late evidence would never be paid after a restore. |
| Keep `unreported.csv`, as a trial did | Commands were still compared by count. It also misses a lost record whose successor came late, since that command then shows as refused. |
| One digest for the day, or each quarter-hour | An unfinished period gains commands, so it could never be compared. |
| **A digest for each revision, and all commands without a record** | Chosen. A day that was issued unfinished can now be finished from another chain too, if that lost nothing. |

**Cost.** One more scan of the day for each issue that is written. A row for each revision of each log, 43,200 or more a day, and one for each command without a record. I did not measure either on a large pool.
An issue of 0.5.0 has no such file. It takes corrections only from a chain that gives its counts again as of its own segment.

**Left.** Availability is still compared by its sum for each owner and quarter-hour.
