# K305: A pool's share of a grid limit grew over another's lasting load

**Found.** The sweep of 0.8.0, twice.

**Showed.** Twenty dead agents' units were suspended, and another pool shared their area. It gave 112 kW under a limit of 80.

**Cause.** A suspended unit earns its pool no share, and `RisingParts` gave that share to the others after a fixed 14 s.

**Fix.** Each log holds what may be in force against its share, now and at each later step of the limit (`LoadAudit`). No part rises while one of them is over, and `status` says so.

**Test.** `WaitsForLoadTest.noPartRisesWhileAnotherPoolMayGiveMoreThanItsOwn` and `LoadAuditTest`.

**Cost.** No part of that area rises at all until then, though some room may be free. A silent unit with no timer holds that up until it is read or retired.
