# A receipt that could reach the wrong device names its boot

**Problem.** A broker gives every device all receipts, and a receipt names only a slot. A restore forgets slots, and gives them out again.
A device that was away from its broker [could take another unit's receipt as it returned](../bugs/R3f-a-receipt-ahead-of-the-welcome.md), and forget records that nobody else has.
No node can know of that device, and old agents ignore a new field, so it was thought that no node could help.

**Rule.** That old agents ignore a new field is the remedy. The catalog marks each slot that it gives out after it was restored. Behind a bridge such a slot gets no plain receipt, and none on its commands.
It gets one in `Receipts.addressed`, with the boot id of the report that it answers.

| option | verdict |
| --- | --- |
| Wait for old devices to be heard, as 0.5.0 does for 30 s | A device may be away for any time. The wait stays for slots that 0.5.0 gave out, which bear no mark, and addressed receipts now go out during it. |
| Address every receipt of a restored pool | All old agents behind its bridges would stall, though slots from the backup are in no doubt. |
| Skip the slots that may have been given out | Nobody knows how many were, and slots index dense arrays. |
| **Address those of slots that were given anew** | Chosen. |

**Cost.** The mark never ends, and a pool that is created after such a restore gets it too, since the backup may have lacked that pool. An agent of 0.5.0 or earlier in a marked slot behind a bridge gets no receipt.
It loses nothing, but its later records wait until it is upgraded, and it refuses commands once its journal is full. Direct units and clouds are not affected.

**Naming it.** A unit that lists eight records or more, with the same stored one first for a minute, has the trouble `records_pile_up` and a finding. That goes by the symptom and not by the mark,
so it covers any agent that takes no receipts. It heads the list of troubles, or twenty worse suspects would hide it from `status`.

**Left.** Slots that 0.5.0 gave out after a restore have only the wait.
