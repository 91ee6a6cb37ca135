# I13b: A sole founder on an empty disk waited for no revocations

Found by: a tester of the fix of [I13](I13-forgotten-revocation.md).

**Showed.** On three real nodes that had grown from one. The emptied founder accepted a revoked operator's targets for most of a second.

**Cause.** Its config named no peer, so all whom it knew had answered at once.

**Fix.** A node waits until at least one has answered, or its 2 s have passed. The catalog's leader finds it in that time.

**Test.** `SharedRevocationTest.aNodeThatKnowsOfNoPeerYetWaitsToBeFound`.

**Cost.** With TLS, a node that is alone opens its ports 2 s later.
