# P81: A target that was held up through a stop was followed after the resume

Found by: a reader of the manual (K67).

**Showed.** Only in the manual, which stated it. A target that states no age, and is held up outside the nodes through a whole order, looked new.

**Cause.** Targets that are refused under an order take no `seq`, so nothing showed that newer ones had come.

**Fix.** The coordinator logs the highest `seq` that it refuses under the order, so a successor knows it. Lower ones are refused too, until a target is accepted, but for two periods at most, since that `seq` may be a mistake. A successor counts those from the first lower one.

**Wrong at first.** Every coordinator counted so. A tester of the fix had fresh targets refused 12 s after a resume, from a client that had restarted. After a failover such a client still loses two periods.

**What no rule can tell.** If no newer target reached a coordinator that lived to log it, the request is byte for byte that of a fresh target. `age_ms` is the only way to tell them apart.

**Not chosen.** The `seq` in the resume's own entry is lost by a failover just before it, and one in the replicas' summaries by a restart of all.

**Cost.** An entry of a few bytes for each target that is refused under an order. It is not sealed.

**Test.** `ControlRoomOrdersTest.aTargetThatWasHeldUpThroughAStopIsRefusedThoughItStatesNoAge`, and the two after it.
