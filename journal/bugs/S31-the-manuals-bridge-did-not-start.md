# S31: Mosquitto did not start with the manual's bridge to two nodes

Found by: a tester of the clients, on real processes.

**Cause.** The block had got a `remote_clientid`. Mosquitto makes a bridge's local id from that, and refuses two that are the same. The test used one block.

**Fix.** The block has a `local_clientid`.

**Test.** `BridgeTest.theManualsBlockServesEachOfThreeNodes`.
