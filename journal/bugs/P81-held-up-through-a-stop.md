# P81: A target that was held up through a stop was followed after the resume (partly open)

Found by: a reader of the manual (K67).

**Showed.** Only in the manual, which stated it. A target that states no age, and is held up outside the nodes through a whole order, looked new.

**Cause.** Targets that are refused under an order take no `seq`, so nothing showed that newer ones had come.

**Fix.** The coordinator remembers the highest `seq` that it refused under the order. For two periods a lower one is refused too. By then the operator's next target has been accepted.

**What no rule can tell.** If the operator has sent nothing newer for two periods, the request is byte for byte that of a fresh target. `age_ms` is the only way to tell them apart.

**Left.** A successor does not know that `seq`. It could be sent to the followers. `ControlRoomTest.alsoByASuccessor` is expected to fail.

**Test.** `ControlRoomTest.aTargetThatWasHeldUpThroughAStopIsRefusedThoughItStatesNoAge`.
