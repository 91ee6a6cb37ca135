# R73: `backup` failed for a pool that had not started

Found by: a tester of the log, with [L25](L25-split-with-a-dead-node.md).

**Showed.** A pool was created while one of its nodes was down. Each backup named it as `FAILED`, and `verify` failed on that folder.

**Cause.** Any pool that gave no seal was taken to have a record that was not copied.

**Fix.** A new log takes no target until the catalog has its id. So one whose id the catalog still awaits, after the seal was asked for, is saved with no record.

**Test.** `BackupOfANewPoolTest`.
