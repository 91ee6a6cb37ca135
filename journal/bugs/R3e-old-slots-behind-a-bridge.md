# R3e: After a restore, devices behind a bridge lost their records, or had them stored under another unit

Found by: a tester of the connectors.

**Showed.** Two units swapped slots in a restore. One's held records were stored under the other, whose own last record was then dropped.

**Cause.** A link that had named one unit was taken for that unit, and believed in its slot with an old `slots_version`. A bridge is such a link until its second device says `Hello`.
Also, a broker gives every device all receipts, which name only a slot. A device that kept its old slot took those of the slot's new unit, and forgot all that it held.

**Fix.** A bridge is never taken for a single unit. In a restored pool it gets no receipt for a slot until it has been heard for 30 s with no report in that slot from before the restore.
The example agent takes no receipt through a broker until a `Welcome` has named it since it connected, and in the newest layout.

**Tests.** The two with a bridge in `RestoredSlotsTest`, `BridgeTest`, and `test_behind_a_broker...` in `test_agent.py`.

**Limit.** A device with an older agent that was away from its broker all that time can still take a receipt in the moment between its return and its `Welcome`. That is [R3f](R3f-a-receipt-ahead-of-the-welcome.md).

**Cost.** In a restored pool, receipts wait for 30 s after a bridge connects. A device that never gives its old slot up keeps them from that slot's unit.
