# What a log remembers of stored records

A receipt must say that this very record is stored ([M21](../bugs/M21-a-receipt-by-a-mark.md)), and no unit may make that memory grow ([R30](../bugs/R30-invented-records.md)).

| option | outcome |
| --- | --- |
| One mark for each slot | Loses the records of a second journal. |
| Keep each gap that a boot's first record leaves | Every reboot leaves one, so they must be bounded, and forgetting a gap gives a false receipt. It also misses a controller that comes back with no reboot. |
| Look each late record up in the archive | Exact. But receipts would wait for disks and end with retention, and any unit could make a node read segments. |
| **Keep the runs that are stored** | Chosen. Forgetting a run only logs a record twice, which readers take once. |

A record lengthens the newest run only if it is not its boot's first, comes straight from its unit, and the leader has led and heard no other boot since the record before. At first any leader vouched for what it had heard, but a tester paused one while a spare served.
Any other has a run of its own. A slot keeps the eight runs that grew last, and more until they hold 128 records: with fewer, a list of 64 boots would push out its own beginning and never get a receipt.

Entries of 0.6.0 make no runs. Replicas take their snapshots at different places, and a holder that knew less than its leader would withhold a receipt for good.

A budget that refused outright could shut out a true record, since a restored log has not counted its commands. So a unit beyond its budget is only slowed down.
