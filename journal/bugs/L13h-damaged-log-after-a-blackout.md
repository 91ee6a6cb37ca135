# L13h: After a power cut, the catalog and a damaged log waited for each other

Found by: a tester of the fix of [L13g](L13g-only-a-log-knows-more.md), by reading.

**Showed.** In virtual time. The catalog made no change until a pool had a coordinator. That pool's only log was damaged, and [needs a leap from the catalog](R18-damage-in-the-only-replica.md) to go on.

**Fix.** A replica reports that it waits for a word for its damage, and the catalog does not wait for it.

**Test.** `StartOfAllTest.aDamagedOnlyReplicaIsNotWaitedFor`.

**Cost.** If that log alone knows a change that the catalog has lost, this shows only after the vouch.
