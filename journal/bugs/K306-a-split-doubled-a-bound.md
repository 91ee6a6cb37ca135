# K306: A split handed out a limit that dead agents' units had used up

**Found.** The sweep of 0.8.0.

**Showed.** The silent units of one future shard carried a whole bound. After the split the area gave 88 kW under a limit of 60, and units with no timer 60 kW under an `unfenced_kw` of 40.

**Cause.** Each shard gets its part by ratings or slots, and sees no other's load.

**Fix.** A log tells the catalog which splits would leave its heirs over their shares by more than 3% of a bound. Such a split does not begin, nor does its next handover, and `status` says so.

**Test.** `WaitsForLoadTest` and `LoadAuditTest`.

**Cost.** The split waits for those loads to end. Agents that die just as a handover begins were left to [K315](K315-agents-died-as-a-handover-began.md).
