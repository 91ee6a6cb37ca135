# L24: A busy fleet desk stopped moves, drains and splits

Found by: a tester of the log.

**Showed.** With six clients enrolling, a unit's move and a drain stood still, and sound nodes were `catching up`. `nodes rest` said `Done.` of a node that still coordinated.

**Cause.** Every step needed a poll that knew the pool's newest row. [L19c](L19c-sale-in-a-busy-pool.md) had mended two of those questions. The survey read no such poll as "coordinates nothing".
Three more waits had a moving goal. The steward ran only while no request did. A move waited for the pool's newest retirement. A log let no member go while another had seen a newer row.

**Fix.** A row has a version for its placement alone, which dates reports and lineups. `Census.Answer` tells "unknown" from "no replica", and the listing has `may_coordinate`, for which a rest waits.
The steward queues among the requests. A move waits for the retirement that was newest when it began to wait.

**Test.** `BusyDeskTest`.

**Cost.** One more field in each row. A rest of a silent node waits while one of its pools has no coordinator.
