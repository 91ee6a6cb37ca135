# S7e: Late power readings stood in for a sound counter

Found by: the author of the fix of S7c.

**Showed.** With an exact and prompt energy counter, a unit was paid up to 7% too little if its power readings were a second late, and 10% too little to 9% too much at 8 s. Both agents had it, since [S7](S7-faulty-counter.md).

**Cause.** When a load ends, the counter rightly stands still, while late readings still show power. After 1 Wh of those the counter was taken for stuck, and the readings gave the shape for ten minutes.

**Fix.** Only readings that the setpoint in force explains count against a counter.

**Tests.** `CoarseCounterTest.lateReadingsNeverStandInForAFineAndPromptOne`, and `test_agent.py`.

**Left.** A battery that stops by itself under a setpoint looks like a counter that sticks, until the readings show it. That is listed with [S7c](S7c-coarse-counter.md) (`norIfTheBatteryStopsByItself`, expected to fail).

**Cost.** A counter that first sticks as a load ends loses that one fall.
