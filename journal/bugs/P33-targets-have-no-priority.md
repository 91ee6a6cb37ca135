# P33: Targets have no priority under overload

Found by: a tester of power.

**Showed.** With 180 small pools at half of their processor, 60% of the targets were logged, and 29% answered `accepted`. They waited 1.3 s before their proposal, and as long again for the commit.

**Cause.** A target and its commit wait in one queue with every summary and routine entry, and late ticks get half of the time.

**Tried.** A quarter of the time for ticks gave 25%. That, with a refusal after 700 ms, gave 47%, but only 8% of the power.

**Fix.** [Triage](../decisions/triage.md): a node serves a steady subset of its pools, and every replica refuses the rest at once.

**Cost.** After an overload, the pools that were set aside take up to 10 s more to come back. A summary has a new field.

**Tests.** `SharedProcessorTest` with whole replicas, and `PoolTriageTest`. They replace the marked `SerialLoopTest.aTargetGoesBeforeTheMessagesThatWait`, which asked for the other way: a queue of their own.
