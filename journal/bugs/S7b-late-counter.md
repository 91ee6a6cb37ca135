# S7b: A counter that was behind the power readings was counted twice

Found by: a developer, while fixing or checking related bugs.

**Showed.** With a sound counter 2 s behind the readings, activations of 10 s were recorded as 20% more than was delivered, and with 5 s as 50% more. Both agents had it, since [S7](S7-faulty-counter.md).

**Cause.** At the start the counter seemed to stand still, so the readings stood in. At the end it ran on in small steps, each of which was within 1 Wh of the readings, and so was believed.

**Fix.** The tally keeps what it has counted ahead of the counter. What the counter later shows beyond the readings is first set against that.

**Test.** `LateCounterTest`, and `examples/agent/test_agent.py`.

**Rejected.** Keeping that lead without a limit. A counter that stuck never shows what it missed, and its rounding would take back all that was bridged.

**Cost.** After a counter has stuck for good and gone on, up to 10 s of the largest setpoint may be taken off later records.
