# I7: One home could take the MQTT port, and bare sockets kept the operator off IEC 104

Found by: the outside review of 0.4.0.

**How it showed.** One unit's certificate filled `max_links`, or with 400 connections made every target of its pool `short`. 32 sockets without a certificate,
or of a viewer, held all places of the station. A unit's certificate stayed connected to the peer port.

**Cause.** Every limit and every turn was for a connection, and the newcomer was the one refused.

**Fix.** One `Door` stands at the MQTT, IEC 104 and peer ports. Strangers wait in a lobby, where the fullest address gives way. An identity gets another place only
while more are free than it holds, a unit has eight at most, and a role with no business on a port is closed as its handshake ends. A pool's inbox counts turns and shares by identity.

**Tests.** `CrowdedPortsTest`, `InboxTest.anIdentityHasOneTurnAndOneShareHoweverManyLinksItHas`.

**Cost.** A maker gets half of `max_links` at most, and one turn however many connections it has. Without TLS nothing changes, since clients cannot be told apart.
