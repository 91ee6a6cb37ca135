# I6b: An upgrade dropped a held setpoint

Found by: a developer, while fixing or checking related bugs.

**How it showed.** A master that sends only on a change had set its value under 0.4.0, which promised that a new connection holds it. Once no node of 0.4.0 had a
connection, nothing repeated it, and the pool ramped to zero.

**Cause.** The fix of I6 took a target without a setpoint's id for one that came over HTTP. Release 0.4.0 logs no id either way.

**Fix.** The HTTP route marks its targets (`Offer.OWN_SEQ`), and only those are not held. The first repeat of an unmarked target gives it an id.

**Tests.** `HoldTest.aSetpointThatTheReleaseBeforeLoggedIsHeldOn` and the one after it.

**Not taken.** Letting the coordinator set the mark: it cannot tell a setpoint that a station of 0.4.0 forwards.

**Cost.** Ten bytes in each revision of a target that came over HTTP. I6 lasts until the last node is upgraded.
