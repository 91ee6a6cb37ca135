# I303: A unit that had left its table kept its pool short

Found by: the sweep of 0.8.0.

**Showed.** With three loaded batteries of 30 taken out of the table, the pool gave 60 of 70 kW for good, 4 of 4.

**Cause.** The stand-in that hands in records stated the default timer, `never`. It also called the battery withdrawn while that might still be loaded. The Modbus agent used the same stand-in for a pool that it had left.

**Fix.** `FormerBattery` states the file's times, or the load's timer if that was longer, and is withdrawn only once the load has ended. `DirectUnit.handingIn` takes the inverter, and states its times.

**Test.** `PossibleLoadTest.aUnitThatHasLeftTheTable...` and `PoolJournalsTest.theFormerPoolGetsItsRecordsAndIsNotObeyed`.

**Cost.** The pool is told of the stop about 21 s later.
