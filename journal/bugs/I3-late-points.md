# I3: A master heard of a miss after 4.3 to 4.7 s

Found by: the outside review of 0.4.0.

**Cause.** The station read, five times a second, a sighting that was renewed once a second.

**Fix.** A replica takes a sighting at each warning, and then tells every node that has read the pool since the last one. Their sessions read at
once. A read registers before it looks, so no warning falls between two.

**Tests.** `HostedPoolsTest.aWarningIsInTheSightingAtOnce`, `SessionTest.aWarningLeavesAtOnceEvenBehindAReadThatMissedIt`.

**Cost.** One sighting for each warning. A node without a replica needs one and a half round trips more.
