# M4: A seal just after a restart paid a future owner

Found by: the outside review of 0.4.0.

**Cause.** Until a coordinator had heard which formats its peers build, it cut format 1, which gives all rows to the newest owner and has no ratings. Peers say so only every 5 s.

**Fix.** No coordinator cuts format 1. A cut of format 1 that is already in a log is still built. For format 4, that every replica can build it is logged once, so a restart forgets nothing.

**Tests.** `OwnerAfterARestartTest`, `NewestFormatTest`.

**Cost.** In an upgrade straight from 0.3.0, sealing can wait until most replicas are upgraded. Segments that were hit stay as they were sealed.
