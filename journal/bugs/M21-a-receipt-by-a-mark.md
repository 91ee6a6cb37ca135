# M21: Records that came after a spare controller's got a receipt, and were not stored

Found by: a tester of pay. The node world had shown its second form (seed 100276).

**Showed.** Eight controllers were swapped for spares, and later put back. Twelve of their records got a receipt and were in no table.
Also, once an open record had stood in for one that seemed lost, the closed one got a receipt and was dropped.

**Cause.** A slot had one mark, its newest stored stamp. Any record below it passed for a repeat, and every command carried that mark as a receipt, whichever device it went to.

**Fix.** The log's state has [runs of stored records](../decisions/runs-of-records.md) (`StoredRecords`). A record outside them is stored, also by way of a former maker, slot or shard.
A receipt answers the list of the boot that it goes to (`DueReceipts`). A record that is as last heard gives way to the unit's own (`Slice`).

A tester of this fix found two more ways. The spare's receipt could reach the controller that had just been put back, so receipts now name their boot, and agents ignore another's.
And a unit could call its own record last heard, and rewrite it later, so nodes clear that flag in what they are sent.
The same tester showed that a leader may have missed the spare, and that judging a command by the nearest later record, and not by the first in the log, broke exports of 0.6.0. That was taken back.

**Test.** `AReceiptMeansStoredTest`, `AgentTest`, `LateRecordsTest`.

**Cost.** One byte for each record in the log. Up to about 100 bytes a unit in a snapshot, and 1,500 for one that only reboots. A command carries a receipt only if its unit has reported since the one before.
A record that is in hand during the upgrade, or whose run has been forgotten, is logged a second time. Tables have it once.

**Later.** If a controller came back with no reboot, its next record made the spare's commands `refused` until the spare handed in their records. A record after two changes of boot now proves nothing of earlier commands.
A leader that never heard the spare cannot know that, and nor can the controller. The spare's records correct it when they come.
