# N16: One unit with a wrong epoch made every target `unconfirmed`

Found by: the outside review of 0.4.0.

**Cause.** A unit's word of a newer command means that this replica may be behind, so proofs stop there. The word was taken again as soon as its 10 s had passed.

**Fix.** `KnownCommands` keeps whose claim it waits for. A claim is refuted when the coordinator has committed a revision of its own since, or when the log has gone
on for the longest hold without it. That unit is then disbelieved as in N1, and its unknown stamps are ignored for as long as it sends them.

**Test.** `FalseReportsTest.aUnitThatClaimsAnEpochWhichNeverWasIsNamed`, and the fuzz of `epoch` and `revision`.

**Cost.** The first false word still holds proofs up: about a second on the coordinator, and 10 s on a follower.
