# M35: A doubt could be lost before it was stored

Found by: a tester of pay, and the author of [M28](M28-truth-outside-the-bounds.md), by reading.

| showed | cause | fix | test |
| --- | --- | --- | --- |
| A record without counters lost its meter's error on the way to a former shard or slot. | It has no field for that doubt. | The error goes along, and the log that stores it puts it in. | `RecordsOfAFormerSlotTest.eachKeepsTheDoubtOfItsMeterThoughItHasNoCounters` |
| A former maker's records lost the error that their report stated, and `records_from_readings`. | Only the records were passed on. | Both go along. | `RecordsOfAFormerMakerTest` |
| An agent that restarted forgot a doubt which no record had stated yet. | It waited in memory for a record. | The agent takes it at once, and notes it in its journal. | `UnseenChangeTest.andOutlivesARestartBeforeAnyRecord` |

**Cost.** Ten seconds of notes after such a doubt.
