# I16: A drained node's last word on a healthy pool was `no_coordinator`

Found by: a tester of the connectors.

**Showed.** On real nodes. After a drain, that node's `/v1/conditions` kept its heartbeat, and never said more of the pool.

**Cause.** The stream looked only at the pools that the node had now.

**Fix.** A pool that has left gets one last event, with no conditions.

**Test.** `ClusterTest.aListenerIsToldWhenThePoolHasLeftItsNode`.

**Cost.** A listener must expect an empty list.
