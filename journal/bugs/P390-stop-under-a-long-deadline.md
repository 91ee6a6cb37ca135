# P390: A stopped pool with a long deadline went on sending zeros

Found by: a tester.

**Showed.** With `deadline_ms` at 300,000, units still got setpoints of 0 W two minutes after a stop. The manual says that none has one after about a minute.

**Cause.** `PoolRest` cut an order's wind-down to 50 s, and then waited for the deadline as well.

**Fix.** After an order, that wait ends at 50 s too.

**Test.** `ControlRoomOrdersTest.aStoppedPoolComesToRestWithinAMinuteWhateverItsDeadline`.

**Cost.** None is known.
