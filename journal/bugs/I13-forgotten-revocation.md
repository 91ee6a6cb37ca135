# I13: A node that lost its disk let a revoked operator steer (partly open)

This page tells of 0.5.0. For what it leaves open, see [A node that has had peers never acts alone](../decisions/never-alone.md).

Found by: a tester of the clients and connectors.

**Showed.** On three real nodes. An operator was revoked through `/v1/revocations`, on all of them. One came back with an empty folder, and accepted that operator's targets.

**Cause.** Each node was told once, and nodes never compared their lists. One that could not write its list also said that it had.

**Fix.** Each second a node asks four others what they have, with a digest of its own list (`RevocationPoll`). As it starts, it serves no client until those that it can reach, and at least one, have answered, or 2 s have passed.

**Test.** `SharedRevocationTest`.

**Cost.** With TLS a start takes a round trip to the peers longer, and 2 s if it is alone, or while one of them is paused or runs 0.4.0. A revocation in one node's `crl.pem` now reaches all.

**Still open.** A node that hears no peer in those 2 s knows only its own files, until a moment after it first does (`andEvenBefore`, expected to fail).
So does one whose only known peers have lost their lists too.
It cannot tell an old disk from a current one, so the only other course is to turn everyone away, and a node that is cut off must still warn its operator.
A revocation that is also in `crl.pem` does not depend on this.
