# S20: `conformance` passed an agent with no fence, or with the wrong sign

Found by: a tester of the site agents.

**Showed.** It said "All 20 rules kept" of the example agent with each of three mistakes: it discharged when told to charge, it read its power as unsigned, or it had no fence and could not charge.

**Cause.** Each command that had to be refused was one to charge, and no good command ever was.

**Fix.** A refusal is tried with setpoints that the agent has been seen to apply, in each direction. `meter` and `counters` charge too, and are untested if the unit does not.

**Found beside it.** On busy cores the rule `backlog` once found the SunSpec agent with no baseline. By the code, a burst of commands keeps its only thread from the meter for over a second. It now reads between messages if that is overdue.

**Cost.** A bench must be able to charge. The test takes some seconds longer.

**Test.** `ConformanceTest`.
