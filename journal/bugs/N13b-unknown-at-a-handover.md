# N13b: A planned handover answered `unknown` at once

Found by: a developer who tried to break fixes that others had made.

**Showed.** In a rolling restart of a pool with shards, two targets got `unknown` after 40 and 150 ms. Both took effect.

**Cause.** A coordinator hands over as soon as its own log has a target, and a replica that did not coordinate gave up every answer that waited for the shards.

**Fix.** It waits on, since the shards' news goes to every replica. Only one that stops gives up at once.

**Test.** `AcceptedWaitsForEveryShardTest.andACoordinatorThatHandsOverWaitsToo`.

**Found later.** A third node that had forwarded the target offered it to the successor too, and passed on that one's "not ready" as `unknown`. It now waits for both tries, while it hears the former coordinator.
Test: `andSoDoesAThirdNodeThatForwardedTheTarget`. Cost: after a crash such an `unknown` comes up to 0.3 s later.

**Cost.** A coordinator that is cut off in that wait says `unknown` after 2.8 s, and not when it steps down.
