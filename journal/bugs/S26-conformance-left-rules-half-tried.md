# S26: `conformance` left rules half tried

Found by: readers of the fix of [S20](S20-conformance-never-charged.md), and of the new rule on receipts.

**Showed.** It said `kept` of the Java agent with each of these planted: it took another boot's receipt, held a charge too long, applied a copy or a late command only to charge, had begun to refuse everything, or stood still for 28 s with nothing to reverse.

**Cause.** No receipt named another boot. `apply`, `copies`, `hold`, `gap` and `keep-alive` only discharged. The two commands of a refusal shared a stamp, so the second could be refused for that. Any still battery got the time of a reversal.

**Fix.** Those rules run in each direction, each refused command has its own stamp, and a good command follows a refusal. Only a battery that was seen to work the other way may wait. `receipts` tries another boot's receipt, alone and in a command.

**Cost.** The test takes about 20 s longer. An agent that takes any boot's receipt, as those of 0.6.0 do, no longer passes.

**Test.** `ConformanceTest`.
