# I24: One device's message kept a bridge down

Found by: a tester of the clients and connectors.

**Showed.** With Mosquitto and a real node. One retained `Hello` with 180 KB of properties closed the bridge at each redial, and 20 other units stayed silent.

**Cause.** A packet that is too large was refused before the session, which alone knew that it serves a bridge.

**Fix.** On a bridge such a PUBLISH is passed over as it arrives.

**Cost.** None.

**Test.** `CrowdingTest.aMessageThatIsTooLargeLeavesItsBridgeUp`.
