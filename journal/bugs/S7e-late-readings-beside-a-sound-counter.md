# S7e: Late power readings stood in for a sound counter

Found by: the author of the fix of S7c.

**Showed.** With an exact and prompt energy counter, a unit was paid up to 7% too little if its power readings were a second late, and 10% too little to 9% too much at 8 s. Both agents had it, since [S7](S7-faulty-counter.md).

**Cause.** When a load ends, the counter rightly stands still, while late readings still show power. After 1 Wh of those the counter was taken for stuck, and the readings gave the shape for ten minutes.

**Fix.** Only readings that the setpoint in force explains count against a counter.

**Tests.** `CoarseCounterTest.lateReadingsNeverStandInForAFineAndPromptOne`, and `test_agent.py`.

**A gap in this fix**, found by a tester of it: a battery that stopped by itself under a setpoint still put the readings in charge for ten minutes. A fine counter that pauses while it runs is now believed again as soon as it moves (`FaultyCounterTest.aFineCounterThatPauses*`).
With ten such stops in ten minutes and readings 3 s late, the worst of 30 seeds went from 8.5% to 3.8%. Believing every fine counter again was tried, and paid late ones up to 5.5% too much.

**A bug of that**, found by the same tester: a fine counter that is refreshed every 2 or 3 s seemed to run too, and lost up to 25% at reversals. It must now have moved at two counts in a row (`oneThatIsRefreshedSeldomStaysInDoubt`).

**Left.** Until the readings show such a stop, it looks like a counter that sticks, and they are paid. That is listed with [S7c](S7c-coarse-counter.md) (`norIfTheBatteryStopsByItself`, expected to fail).

**Cost.** A counter that first sticks as a load ends loses that one fall.
