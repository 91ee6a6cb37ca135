# L19: A confirmed change was not followed by a pool that was cut off

This page tells how it stood in 0.5.0. What it leaves open was closed by [a later rule](../decisions/the-pool-dates-a-change.md).

Found by: a tester of the promises (the partition), and a tester of the connectors (the sign).

**Showed.** On five real nodes, with a pool's majority on one side of a partition and the catalog's on the other. A sale, a suspension and a change of `offtake_positive` were all confirmed.
The former owner was sealed into 19 of 39 later commands, the suspended unit got 28 loads, and targets were dispatched the opposite way.
With no fault at all, a node outside the catalog read targets by the old sign for a quarter of a second after the confirmation.

**Cause.** The catalog confirmed a change once its own log had it. Pools and nodes learn of it by polling, and go on without it.

**Fix** (`Uptake`). A request that names an existing pool, or a unit that stays in one, is confirmed once a replica of that pool has applied the definition, with all its shards. So is its repeat, though that changes nothing.
A change of sign or common address also waits for every node's copy. Otherwise the answer is 503, and says that the change is stored.

Two changes are not even stored, since what is done without them cannot be put right: a sale while no coordinator of the pool is heard, and a change of sign or address while a node is silent.

**Test.** `ConfirmedChangeTest`.

**Failed.** The first version left out [units on a move](L19b-unit-on-a-move.md), and [starved in a busy pool](L19c-sale-in-a-busy-pool.md).

**Not taken.** Refusing every change for a pool that is not heard: one pool that is down would block a table of all pools' awards, and a suspension is best stored at once. Stopping a pool that does not hear the catalog: dispatch must not need it.

**Still open.** If a cut begins within about 2 s of such a change, it is stored and answered 503. The record then names the former owner until the pool has it. `ConfirmedChangeTest.aSaleIsEither...` is expected to fail.
Asking the pool first would only shorten that time: one of two logs has the change before the other, and the link can fail between. Taking it back is no better, since the pool may have it.
A repeat [waits for those that lack it](L19e-repeat-of-a-change-of-sign.md). A leader of 0.4.0 confirms as before.

**Cost.** These changes take one to two seconds longer. While a pool or one of its shards is down, changes that name it get 503.
