# K400: An heir with no leader lost its units' stated times

Found by: reading the mends of [the load in force](../decisions/load-in-force.md).

**Showed.** In virtual time, a handover could end while its heir had no leader. The heir asks only until then, so it never learned a dead agent's load, or a time that only that agent had stated.

**Cause.** The handover waited 14 s, and for no sign that the heir had been taught.

**Fix.** The heir's leader tells the parent once its own log has the rows. A parent that has rows of those units lets the handover end only then. The parent is the judge, so this also holds for a handover without the catalog.

**Tests.** `HeirWithoutALeaderTest`, and `WaitsForLoadTest.norBeforeTheHeirHasLoggedWhatItInherits`.

**Cost.** Two small messages a second during a handover. Such a handover waits while the heir's leader runs 0.8.0.
