# K300: A move or a retirement dropped a load that still flowed

**Found.** The sweep of 0.8.0, twice.

**Showed.** Eight agents died under load, with a `revert_ms` of five minutes, and their units were moved. Two pools gave 235 kW for 220, with every verdict `met`, and an area gave 93 kW under a limit of 80. Retiring such units and enrolling them again gave 232 kW for 200.

**Cause.** Counting followed standing. `KeptLoad.isCounted` dropped a retired slot, a slow unit's timer was left out once it was retired, and a successor took no row of a retired slot. The new slot came after a fixed 14 s, with no load.

**Fix.** A retired slot counts until its load has ended or an heir has it, by [the design](../decisions/load-in-force.md). The catalog gives the new slot only once the old one's log says so. With no timer, only a reading or a retirement that is no move ends the load.

**Test.** `LoadOfRetiredSlotsTest`, `WaitsForLoadTest` and `LoadAuditTest`.

**Cost.** A move of a silent, loaded unit takes its `revert_ms` and 30 to 60 s more, and its old pool errs low meanwhile. A loaded slow unit that answers must first be read at rest, which takes minutes.
