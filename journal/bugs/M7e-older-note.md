# M7e: An old note took the place of a newer report

Found by: a developer who tried to break fixes that others had made.

**Showed.** A unit whose flash fails its notes goes on with its command, and reports it. After a reboot it handed in the last note that had worked, and up to 10 s that the pool had heard were not paid.

**Cause.** `OpenRecords` dropped what it had heard as soon as the unit listed any record of that command. Before [notes](M7c-notes.md), such a record was always whole.

**Fix.** Where the unit's record is `cut_short` and shorter than the open record last heard, the latter is stored.

**Test.** `OpenRecordsTest.itTakesThePlaceOfAnOlderNoteUntilItIsStored`.

**Cost.** None.
