# I26: The TLS handshake hid a target's age

Found by: a tester of the core.

**Showed.** On real nodes. `curl` sent a target to a node that was paused for 20 s. It was accepted and `met` 22.7 s later.

**Cause.** A request was dated by its own bytes, which leave the client only once the node has answered its hello.

**Fix.** A connection's first request is older by the time for which that hello waited (`HelloWait`), if it comes within 5 s of the answer.

**Cost.** A fresh target is refused too, if it is the first on a connection that was dialled during a stall and comes within those 5 s.

**Test.** `IdentitiesTest.aFirstRequestIsAsOldAsTheHelloThatWaited`.
