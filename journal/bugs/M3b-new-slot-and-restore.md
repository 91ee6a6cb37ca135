# M3b: A record was stored but not paid after both a restore and a new slot

Found by: a developer who tried to break fixes that others had made.

**Showed.** A unit held records, got a new slot, and its pool was restored, in either order. The records were only in `unmatched.csv`.

**Cause.** A restored log does not know when it first commanded the new slot, so it kept every older record under that slot.

**Fix.** The log's leader asks the segments that the restore brought (`RestoredCommands`). A record stays if the new slot had a command by then, and goes to the former slot if not. No format changes.

| also weighed | why not |
| --- | --- |
| The first stamp in the backup | Older backups lack it, and a shard that is restored alone gets no units from one. |
| Storing it under both slots | One copy would be listed as unmatched though it is paid. |
| Joining by name in queries | It cannot cross shards, and earlier exports would no longer verify. |

**Test.** `RecordsOfAnEarlierSlotTest.itIsPaidWhereverARestoreFalls`. Six of its nine orders failed before.

**Cost.** The leader reads one block of each segment back to that command, or to the slot's enrolment. Such a unit is not steered until then, which takes long if the leader must first fetch those segments. A record whose command the restore lost may be listed as unmatched under the former slot's owner.
