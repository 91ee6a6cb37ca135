# R22: After a restore, `statement` first corrected nothing, and then too much

Found by: a tester of the operator's tools, by reading.

**Showed.** In virtual time. While the restored chain was shorter than an issue's, late evidence for any day was refused. Once it was as long, a correction took back the pay for all that the restore had lost.

**Cause.** A chain's length stood for what it knows.

**Fix** (`Grounds`). A correction must have all that the issue before it rests on, [as far as counts show](R22b-new-evidence-for-lost.md). Length is checked only for a folder, which may just be old.

**Test.** `CorrectionAfterARestoreTest`.

**Rejected.** Noting the head's hash with each issue: those of 0.4.0 have none, and a shard can be restored under the same head.

**Cost.** A day that was issued unfinished, and lost commands, is finished only once its folder is moved away. Availability is compared only between issues with the same columns, since 0.4.0 reckoned it otherwise.
