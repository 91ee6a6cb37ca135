# I10b: During a split, the status left units out and called all well

Found by: a tester of the fixes of restore.

**Showed.** "All is well", with 30 of 30 units answering, in a pool of 60.

**Cause.** A pool's count was the sum of its logs', and no log has a unit in service while it is handed over, or while its shard waits.

**Fix.** In a pool that has been split while it had units, `units` is the catalog's count. A split is a finding that says why fewer answer. Makers' counts still leave those units out, so that a split raises no alarm of a maker's outage.

**Tried.** Taking that count only until the last shard owns its units left half of them out for about a second, until that shard's figures came.

**Tests.** `StatusInASplitTest`, `UnitsOfASplitPoolTest`.

**Cost.** In such a pool, `units` counts a new unit a moment before its log has it. By reading, no trade is proposed while half of its units are being handed over.
