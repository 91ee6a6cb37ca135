# S5i: An agent that started in a rest before a reversal took that for its baseline

Found by: a tester of the fix of [S5g](S5g-a-rest-before-a-reversal.md).

**Showed.** With a real agent that was restarted under a load against its baseline. Up to 21 targets of 1 kW were `met` at -0.5 kW.

**Cause.** Only the agent that had steered it knew of that load.

**Fix.** If the inverter's registers hold an earlier setpoint, a standstill is no baseline in an agent's first 30 s.

**Test.** `TrueDeliveryTest.norIsItForAnAgentThatStartsDuringIt`.

**Cost.** After a restart, a unit whose battery stands still joins up to 32 s later. So `tidewell conformance` now waits 60 s for a program to start, where it waited 20 s.
