# K315: Agents that died as a handover began left an heir over its share

**Found.** `TransitionsUnderLastingLoadTest`, seed 48.

**Showed.** Six agents died under 44 kW, and the pool was split a second later. The area gave 81 kW under a limit of 60.

**Cause.** The handover had begun before anyone missed them, and [K306](K306-a-split-doubled-a-bound.md) waits only for that beginning.

**Fix.** It does not end either while an heir would be over its share, with the catalog or without. By then the parent has sent those units nothing for 14 s, so it has missed every agent that died under its commands. It goes on counting their load meanwhile. So that the desk can end such a wait, a retirement now releases a unit with no timer within a handover too.

**Test.** `WaitsForLoadTest.norDoesAHandoverEnd`.

**Cost.** None of that shard's units is steered until those loads have ended.
