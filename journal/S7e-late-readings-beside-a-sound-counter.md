# S7e: Late power readings stood in for a sound counter

Found by: the author of the fix of S7c.

**Showed.** With an exact and prompt energy counter, a unit was paid up to 7% too little if its power readings were a second late, and 10% too little to 9% too much at 8 s. Both agents had it, since [S7](S7-faulty-counter.md).
It hid in a test that was expected to fail for M7.

**Cause.** When a load ends, the counter rightly stands still, while late readings still show power. After 1 Wh of those the counter was taken for stuck, and the readings gave the shape for ten minutes.

**Fix.** Only readings that the setpoint in force explains count against a counter.

**Tests.** `CoarseCounterTest.lateReadingsNeverStandInForAFineAndPromptOne`, and `test_agent.py`.

**Cost.** A counter that first sticks as a load ends loses that one fall.
