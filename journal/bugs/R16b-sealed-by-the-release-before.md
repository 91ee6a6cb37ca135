# R16b: Applied commands stayed `refused` if 0.4.0 had sealed the restored log

Found by: the author of the fix of [R16](R16-refused-after-a-restore.md).

**Showed.** In virtual time, as R16 did, while one replica ran 0.4.0. So it did in every record that 0.4.0 had restored.

**Cause.** R16 mended the seal, which must not change while 0.4.0 builds the same bytes, and cannot once it is made.

**Fix.** The reader too takes no record from after a leap as proof of the commands before it. Exports of 0.4.0 are still made again the old way, so that they verify.

**Test.** `FateAcrossARestoreTest.alsoIf...`.

**Cost.** A query reads the settings of each later segment whose evidence it reads. `as_of` gives `unheard` for these commands, where 0.4.0 gave `refused`.
