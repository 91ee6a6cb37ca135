# P239: a restart of all nodes was taken for an overload

Found by: drills that kill all three nodes under 20,000 and 30,000 real units, on four cores.

**Showed.** Pools accepted a target about 9 s after the restart, and then refused all for 6 to 8 s, as "set aside". Their power went back to zero meanwhile, though the nodes answered at once.

**Cause.** While the logs are read back, ticks are late and every target is lost. Two such rounds are what [triage](../decisions/triage.md) waits for. So its cut came just as the start's work was done, and took its usual time to be undone.

**Rule.** A pool's lost targets count only from its first accepted one, or from 10 s after its replica started. A node that really is too small thus sets pools aside up to 10 s later.

**Test.** `StartIsNoOverloadTest`. [The journal](../decisions/restarts.md#where-a-restarts-seconds-go) has the drills.
