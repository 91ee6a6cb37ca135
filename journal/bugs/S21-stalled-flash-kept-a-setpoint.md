# S21: A stalled journal kept a setpoint past its hold

Found by: a tester of the clients and connectors.

**Showed.** With a real node and example agents. One's sync stalled for 25 s. A command with a hold of 3.2 s stayed in force for all of it, and through a stop of the pool.

**Cause.** The record before was saved after the new setpoint was on, by the thread that alone can end a hold. The Java agent did the same, also for a token.

**Fix.** In both agents another thread writes. The caller waits as before, and meanwhile ends a hold that runs out. That hold's record is saved next.

**Cost.** A program that uses `Agent` without `DirectUnit`, or has a journal of its own, gets this only through `Journal.whileWaiting`.

**Test.** `StalledFlashTest.aWriteThatHangsKeepsNoSetpointPastItsHold`, and its like in `test_agent.py`.
