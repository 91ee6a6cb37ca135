# L18b: A change that lay in its client's link undid a later one

This page tells how it stood in 0.5.0. What it leaves open was closed by [a later rule](../decisions/nothing-is-passed-over.md#a-change-with-no-ticket).

Found by: a tester of the fix of [L18](L18-overtaken-change.md).

**Showed.** On three real nodes. A relay held a request for 7 s. Its client gave it up, sent it to another node and corrected it. The first then arrived, and was made.

**Cause.** A request was dated by its arrival at a node's machine.

**Fix** (`Tickets`). A change may bear a reading of its node's clock, and counts from then. The command line takes a new one for each attempt. Without one, a connection's first request counts from when that was accepted.

**Tests.** `HeldChangeTest`, `NodeClientTest.eachAttemptAtAChange...`, `WebServerTest.onlyTheFirstRequest...`.

**Rejected.** The catalog's version as a precondition: a later request that changed nothing raises none, and a busy fleet would refuse everything. `Expect: 100-continue`: clients send the body anyway after a wait.
Dating each request by its connection's last answer: a program of 0.4.0 with idle connections would be refused again and again.

**Cost.** One more round trip for a command. A client that connects long before it sends can get one 503.

**Still open.** With no ticket and on a used connection, a request that was held and one that has just been sent are the same bytes at the same time, so no node can tell them apart.
The client's close is no proof either, since it may come later or never. `HeldChangeTest.norDoesOneWithNoTicket...` is expected to fail.
