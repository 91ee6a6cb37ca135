# I72: A lost proposal gave the next target a false alarm

Found by: a tester of clients' histories, by reading.

**Showed.** A target that was met got "no node was able to judge this target in time", and no `met`.

**Cause.** A coordinator that led again listed the epoch of its lost proposal as open. Its successor took that for a target that nobody had judged, and said so as soon as the epoch was given out.

**Fix.** A successor answers only for epochs that the log has.

The same reader found that a starved node took an absurd target for a newer one, and so stopped renewing the real one. It now passes over those.

**Tests.** `LostProposalTest`, and `SheddingTest.anAbsurdTargetReplacesNone`.
