# N35: A returning coordinator judged a target by one that was lost (fixed)

Found by: a tester of clients' histories, on real processes.

**Showed.** A coordinator that was cut off took a target of 100 kW, which never committed. It led again, and a target of 1,500 kW got the same epoch. That was `met` at 599 kW. With the values swapped, a target that was held exactly was `short` by 1,400 kW.

**Cause.** The planner is aimed before the commit. It takes a second aim of an epoch for a step of the ramp, and goes on judging by the first. Nothing took the lost aim back: not in the planner that a former leader keeps for 12 s, nor in the script from which it makes the next. The lost value also bounded the wind-down, and widened the corridor. A proposal that the log turned down left the same trace within one term.

**Fix.** [Nothing that a leader planned outlives its term](../decisions/nothing-outlives-a-term.md). When a term ends, or a proposal is turned down, every aim beyond the log's newest epoch is withdrawn, and the planner is aimed by the log again. A term ends at the latest when a successor's entry is applied.

**Cost.** None was seen.

**Test.** `NothingOutlivesATermTest`, with the kept planner, a new one, and shards.
