# S7c: A coarse or late counter moved energy between the directions

Found by: a developer, while fixing or checking related bugs.

**Showed.** On random setpoints, a sound counter of whole watt-hours had up to 5% too much energy in a unit's two directions together. Up less down was right to the digit.

**Cause.** Between its steps the readings stand in ([S7](S7-faulty-counter.md)). Each step then put the total right, by up to a digit either way.

**Fix.** While the readings stand in and show power, a difference of less than the counter's smallest step is left alone. Such a counter is now within 1%.

A counter that was 2 s late still lost up to 6% at reversals. `CounterFit` now learns the delay that best explains the counter's steps, and the counter corrects only what that delay and its digit do not explain.
A battery that takes a second to follow lost up to 10%, since a reading counted only up to the setpoint in force. It now counts up to those of the last 5 s.

| error of both directions together, six seeds, counter of 1 Wh | before | now |
| --- | --- | --- |
| counter 2 or 5 s late | -5.4 to +0.2% | 0 to +0.2% |
| 2 s late, battery with a lag (a perfect counter: -2.0 to -0.7%) | -10.1 to -5.2% | -3.1 to -1.6% |
| counter 2 s late, readings 1 s late | -12.8 to -7.5% | -7.5 to -4.1% |
| counter 2 s late, readings 5% high | -3.2 to +1.1% | +3.7 to +5.5% |
| counter 2 s late, readings 5% low | -7.2 to -4.0% | -4.3 to -2.5% |

That made readings which are 5% high worse, since two errors had cancelled. Four more changes followed:

- `CounterFit` learns the readings' gain too, by a line through both totals. A step down crosses the edge above the value that it shows, and the fit allows for that.
- It judges each step 3 s later, so the readings may be the later of the two.
- A step that is larger than all setpoints since the last explain makes the counter suspect at once. The first of 10 Wh had been believed. Its digit is the common divisor of its steps.
- A statement pays bridged records by their counters. Their mean is of the same readings, and cancels at a reversal if those are late.

| error of what is paid in the first ten minutes, 30 seeds, counter 2 s late | before | now |
| --- | --- | --- |
| exact readings | -0.3 to +0.2% | -0.8 to +0.8% |
| battery with a lag | -4.1 to -0.9% | -1.1 to +0.4% |
| readings 1 s late | -9.0 to -2.5% | -1.0 to +0.8% |
| readings 1 s late, counter prompt | -5.8 to -0.1% | +0.1 to +1.6% |
| readings 5% high | +3.2 to +5.2% | -0.3 to +1.4% |
| readings 5% low | -4.5 to -2.3% | -1.4 to +0.2% |
| steps of 10 Wh | -0.7 to +3.8% | -0.3 to +0.5% |
| steps of 10 Wh, readings 5% high | +3.6 to +8.6% | +0.6 to +2.5% |

**Tests.** `CoarseCounterTest`, `CountersTest.bridgedCountersAreMarkedAndPaid`, and `test_agent.py`.

**Tried.** Following the counter to within its digit, and not its smallest step: one that is refreshed every 2 or 3 s was paid up to 3 points further off.
A gain from fading sums with no mean taken off: an early error stayed in them, and exact readings were paid up to 4.8% too much.

**Open.** The gain shows only after some steps, and the records before that are final (`alsoBeforeTheCounterHasShownThatShare`, expected to fail). One under 2% is not told from the fit's own error.
Readings that are 3 s later than a coarse counter leave up to 6% (`alsoIfTheyAreThreeSecondsLaterThanIt`, expected to fail). Judging steps 6 s later did not help.
The means of records made from late readings are still up to 9% low. They are the metered energy, and are paid where a segment has no counters (`norFromTheRecordsMeans`, expected to fail).
A fine counter that is refreshed each second never stands for 1 Wh of a small unit, and its step over a reversal is net: up to 11% on sharp reversals (`FaultyCounterTest.andSoDoesOneThatIsRefreshedEachSecond`, expected to fail, and not tried).
With a refresh of 2 or 3 s, pools of one real agent were paid -2.6 to +2.3% on an idle machine, and -6.6 to +2.4% on a loaded one. That difference was not traced.
The other records are marked `doubtful_counters`. The SunSpec agent has no counter, and the simulator a fine one.

**Cost.** Three kilobytes for an agent whose counter has stood still, and the first row above. If counter and reading freeze together, a setpoint that was replaced is claimed for 5 s more.

**Since then.** What this page leaves open is closed by [bounds](../decisions/bounds.md).
