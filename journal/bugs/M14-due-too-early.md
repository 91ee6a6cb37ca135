# M14: A forwarded target was recorded as due too early

Found by: the audit.

**Showed.** `requested_up_kwh` was 2.2% high in audit 8311. One target of five times the sold power was recorded as due 317 ms before it was, which is all of that error.

**Cause.** A node dates a target that another passes on at the earliest that their clocks' echoes allow, so that no notice is late. The record took the same time. After a node has stalled, or over slow links, that is early by a message's delay.

**Fix.** A forward has its sender's wall clock, from a replica or from any other node. The record's `due` follows that, but only within what the echoes allow, so a wrong clock does no more harm than before. Deadlines are as they were.

**Tests.** `AcceptingTargetsTest.aForwardedTargetIsRecordedAsDueWhenItWas` and `aWallClockDatesATargetOnlyWithinItsDoubt`.

**Left.** A wait before the first node cannot be measured.

**Cost.** About 11 bytes in a forward.
