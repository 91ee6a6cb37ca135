# S5j: After a small load against the baseline, a rest still became the baseline

Found by: a tester of the fix of [S5h](S5h-standby-draw-in-a-reversal.md).

**Showed.** With a real agent, in 4 of 7 units. 14 Wh were paid for 2.6, and targets of 1 kW were `met` at 0.44 kW. Before S5f they were not.

**Cause.** Only a reading beyond standstill began the wait. A battery that charges with 100 W has changed sign too.

**Fix.** A setpoint against the baseline begins it as well.

**Test.** `TrueDeliveryTest.norIsOneAfterALoadThatWasTooSmall...`.

**Rerun.** All six units were paid within 3.1%. The script judged nothing, since a control had one false `met` ([X6](X6-seen-and-not-traced.md#not-traced)).

**Cost.** S5g's wait also follows a setpoint that the battery never reached.
