# I7b: One identity could take every place for requests

Found by: a developer, while fixing or checking related bugs.

**How it showed.** An operator and a viewer kept 285 lists of troubles waiting for their turn. For as long, `/v1/health` answered 503 to everybody, which asks for a restart.

**Cause.** Only a connection that was slow to send or read gave way. One that waited inside the node did not.

**Fix.** With TLS an identity gets another of the 256 places only while more are free than it holds, as on the other ports.

On the MQTT port, strangers counted against `max_links`, and so could keep a fleet from the last quarter of its places. Their lobby now comes on top.

**Tests.** `IdentitiesTest.oneIdentitysRequestsInProgressKeepNoOtherOut`, `CrowdedPortsTest.strangersKeepNoUnitFromTheLastPlaces`.

**Cost.** One identity has 128 requests at once at most.
