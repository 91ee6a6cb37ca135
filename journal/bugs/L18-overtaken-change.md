# L18: A change that its client had given up undid later ones

Found by: the tester who checked the promises.

**Showed.** On three real nodes. A trade of 901 kW was sent to a paused node, given up, sent again to another, and corrected to 101 kW. When the first node woke, every node listed 901 kW. An owner came back in the same way.

**Cause.** A request for the catalog had no age.

**Fix.** A change carries the time since it reached its node's machine. The leader refuses it with 503 if another of its kind came over a second later (`Overtaking`).
The age counts only with a word that the leader gave before it was read, so time in a link counts too. A new leader takes any change that it saw as a follower for one of every kind.

**Test.** `OvertakenChangeTest`.

**Rejected.** A plain limit of age: it must outlast an election, and a client can give up and correct sooner. Refusing whatever finds a newer version than its node knew: a client that turns from node to node would be refused at random.

**Cost.** One more round trip for a change, and three optional fields. A table that takes seconds to send is refused if a change of the same kind overtakes it, and so can be one that waits through an election.

**Limits.** For time before a request reaches a node's machine, see [L18b](L18b-held-in-the-clients-link.md). A node of 0.4.0 gives no age, and as leader asks for none. A later request that changed nothing is [logged too](L18c-forgotten-with-its-leader.md).
