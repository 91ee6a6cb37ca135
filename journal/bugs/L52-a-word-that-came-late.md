# L52: A word for damage was refused, and took effect later

Found by: a tester of the fix of [L21](L21-word-for-known-damage.md), on real processes.

**Showed.** `vouch 1 --damaged --yes` exited with 2. Once the catalog had a leader again, the damaged log went on all the same.

**Cause.** The word waited for the pool's leap, which needs the catalog, for longer than its caller waited. The catalog may be back just because the node with the lost entries is.

**Fix.** The word lapses if the leap takes over 4 s, and the command says which logs took it, and that the others need the catalog first. Only a node that does not answer at all leaves it unknown, and the error says so.

**Test.** `AdviceOfTheStatusTest.aWordForDamage...`.

**Cost.** The leap itself may still come, which only skips epochs.
