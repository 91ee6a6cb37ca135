# S7c: A coarse or late counter moved energy between the directions (partly fixed)

Found by: a developer, while fixing or checking related bugs.

**Showed.** On random setpoints, a sound counter of whole watt-hours had up to 5% too much energy in a unit's two directions together. Up less down was right to the digit.

**Cause.** Between its steps the readings stand in ([S7](S7-faulty-counter.md)). Each step then put the total right, by up to a digit either way.

**Fix.** While the readings stand in and show power, a difference of less than the counter's smallest step is left alone. Such a counter is now within 1%.

A counter that was 2 s late still lost up to 6% at reversals. `CounterLag` now learns the delay that best explains the counter's steps, and the counter corrects only what that delay and its digit do not explain.
A battery that takes a second to follow lost up to 10%, since a reading counted only up to the setpoint in force. It now counts up to those of the last 5 s.

| error of both directions together, six seeds, counter of 1 Wh | before | now |
| --- | --- | --- |
| counter 2 or 5 s late | -5.4 to +0.2% | 0 to +0.2% |
| 2 s late, battery with a lag (a perfect counter: -2.0 to -0.7%) | -10.1 to -5.2% | -3.1 to -1.6% |
| counter 2 s late, readings 1 s late | -12.8 to -7.5% | -7.5 to -4.1% |
| counter 2 s late, readings 5% high | -3.2 to +1.1% | +3.7 to +5.5% |
| counter 2 s late, readings 5% low | -7.2 to -4.0% | -4.3 to -2.5% |

**Tests.** `CoarseCounterTest`, and `test_agent.py`.

**Open.** The readings now give the shape, so their errors show in both directions, though up less down is right. A counter with steps of 10 Wh is up to 4% off over ten minutes, mostly by its first step, which is believed.
Such records are marked `doubtful_counters`. `norDoLateReadingsBesideIt` and `norDoStepsOfTenWattHours` are expected to fail. The SunSpec agent has no counter, and the simulator a fine one.

**Cost.** A kilobyte for an agent whose counter has stood still. If counter and reading freeze together, a setpoint that was replaced is claimed for 5 s more.
