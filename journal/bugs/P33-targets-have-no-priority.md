# P33: Targets have no priority under overload (open)

Found by: a tester of power.

**Showed.** With 180 small pools at half of their processor, 60% of the targets were logged, and 29% answered `accepted`. They waited 1.3 s before their proposal, and as long again for the commit.

**Cause.** A target and its commit wait in one queue with every summary and routine entry, and late ticks get half of the time.

**Tried.** A quarter of the time for ticks gave 25%. That, with a refusal after 700 ms, gave 47%, but only 8% of the power.

**Not tried.** A queue of their own. Or serving a steady subset of the pools in full, and refusing the rest at the door.

**Test.** `SerialLoopTest.aTargetGoesBeforeTheMessagesThatWait`, expected to fail. It shows the one queue, and only a drill shows what that costs.
