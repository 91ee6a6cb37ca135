# R3c: A cloud whose Hello was partly shed after a restore stayed unheard

Found by: a developer, while fixing or checking related bugs.

**How it showed.** By reading, and then in a test. It has not been seen on real nodes.

**Cause.** A busy node sheds Hellos, and so does a congested link, as a large cloud's is under its first Welcomes. A link was made to say Hello again only if none of its Hellos had been answered.
The units of the shed part kept slots from before the restore, so the cloud saw no reason to ask. One such unit makes a whole batch unsure. No record was lost, since none got a receipt.

**Fix.** If a cloud still reports in old slots after 5 s, it is told the slots of its own units among them, every 5 s (`Reminders`).

Closing the link was weighed. The same part of the next Hello could be shed again, and the cloud's sound units would suffer.

**Test.** `RestoredSlotsTest.aCloudThatGoesOnInOldSlotsIsToldThoseOfItsOwnUnitsAgain`.

**Cost.** A cloud that ignores Welcomes gets one every 5 s. For a unit that the backup lacks, see [R3d](R3d-unit-that-the-backup-lacks.md).
