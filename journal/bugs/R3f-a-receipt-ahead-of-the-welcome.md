# R3f: After a restore, an older agent behind a broker can take another unit's receipt

This page tells how it stood in 0.5.0. What it leaves open was closed by [a later rule](../decisions/addressed-receipts.md).

Found by: the author of the fix of R3e.

**Shows.** By reading and in a test, and in no run so far. A device is away from its broker through a restore, and for 30 s after the bridge is back. Its slot is now another unit's.
It subscribes, and a receipt for that slot comes before its `Welcome`. It forgets all records that it holds.

**Cause.** A receipt names only a slot, and a broker gives each device all of them. The agent of 0.4.0 takes any that names the slot which it remembers.

**Why no node can fix it.** A broker does not tell a node of a subscription, so the device's first word is the first sign of it. Until then the node sees just what it sees with no such device.
To be safe it would have to keep all receipts off a restored pool's bridges for good. That agent would ignore a new field in a receipt.

**What helps.** An agent that takes no receipt until a `Welcome` has named it, as the example now does.

**Test.** `RestoredSlotsTest.norBeforeTheFirstWordOfOneThatWasAwayFromItsBroker`, marked. It shows the receipt going out, and runs no agent.
