# G400: All small pools were sealed at once, and settled at once

Found by: the sweep of 0.8.0, in two runs of ten minutes. No drill had been long enough.

**How it showed.** After five minutes sealing took 1.6 and 1.4 cores for at least 8 s, on three nodes that otherwise used 1.3 to 1.6. Settling took 2 cores after a quarter-hour, and went on through a squeeze.

**Cause.** A segment ended by its age, and all pools begin together. A restart dates all unsealed entries anew, so it would have brought them together again. The settler took all of a node's pools in one turn, and looked at the strain only before the first.

**Fix.** Each log has [marks in time of its own](../decisions/sealing-in-turns.md), and is settled just before one. A strained node pauses a settling before its next segment.

**Tests.** `SealingGivesWayTest.poolsThatBeganTogetherAreSealedApartAndWithinFiveMinutes`, `cutsThatWerePutOffAreNotAllMadeOnceTheStrainEnds` and `SettlingTurnsTest`. They came with the fix. No test covers the pause within one pool's settling.
The sweep's own run was not repeated. A smaller one of 14 minutes is in the decision's page.

**Cost.** A log has one or two shorter segments until it has reached its mark. Drills of 200 s now meet some small pools' sealing, which their figures used to leave out.
