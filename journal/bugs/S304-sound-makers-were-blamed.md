# S304: The history and the status blamed makers that never failed

Found by: the sweep of 0.8.0 (history 7, users 6, dashboard 1).

**Showed.** After restarts of all nodes, 9 of 20 alarms named one maker as their origin. As a tested group returned, `status` said "Call the maker". A lost majority was sealed as an outage of "all makers".

**Cause.** `Attention` took every unit that the figures did not count as answering for a silent one: those that had yet to link, those that had just joined, and all of them while the figures were unknown.

**Fix.** `AwaitedUnits` marks the silent units that have not had 15 s to report: since the figures were last unknown, since the pool last heard no unit, or since they joined it. A maker's outage counts only the others. Findings, alerts, the dashboard and the history all ask `Attention.hasOutage`.

**Test.** `BlamedMakersTest`.

**Cost.** A true outage in those 15 s gets its origin when they are over. The status has one more field for each maker, `awaited`.
