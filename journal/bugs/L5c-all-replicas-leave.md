# L5c: Draining all nodes of a pool at once never ended

Found by: a developer, while fixing or checking related bugs.

**Showed.** In 1 of 1,000 seeds of the catalog over real logs, and then with no fault at all: drain the three nodes of a pool together.

**Cause.** A replica's move ends only once it does not coordinate, and a coordinator hands over only to a voter on a node that stays. Since [L7](L7-site-lost-in-a-move.md) the newcomer has no vote by then.
A shrinking pool waited in the same way.

**Fix.** With no better successor, the coordinator hands over to a replica that is to go later. A shrinking pool lets its other leaving replicas go first.

**Test.** `EveryJobEndsTest.allNodesOfAPoolCanBeDrainedAtOnce`.

**Cost.** One more handover in that case.
