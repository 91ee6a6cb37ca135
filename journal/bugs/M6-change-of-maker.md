# M6: Giving one unit another maker cut off its old maker's other units

Found by: the outside review of 0.4.0.

**Seen.** With TLS, after `units change UNIT maker=m2`, hundreds of m1's other units fell silent for good, and the unit's held records were never stored.

**Cause.** A link was closed for one slot that it did not speak for, and nothing told the cloud to give that slot up.

**Fix.** A maker's link is never closed for an enrolled slot. That report is dropped, and the rest of the batch is taken. A unit's own link is still closed for another's slot.
At a change, the pool's state notes the former maker and the newest stamp (`FormerMakers`). That maker is still told the slot, and can hand in the records up to that stamp, and no later ones.
They have a mark of their own: under the unit's one mark, the new maker's first record would have passed for a receipt of them.

Giving the unit a new slot instead would need no second mark, but takes it out for 15 s, and for good where the same client goes on serving it.

**Test.** `ChangeOfMakerTest`.

**Cost.** About 30 bytes in the snapshot for each change, of which a unit keeps its last eight. A split or a restore does not carry them on, which is [M6b](M6b-former-maker-after-a-split.md).
No finding names the unit, which is listed as silent.
