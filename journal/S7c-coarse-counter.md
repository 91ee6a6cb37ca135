# S7c: A coarse or late counter moved energy between the directions (partly fixed)

**Showed.** On random setpoints, a sound counter of whole watt-hours had up to 5% too much energy in a unit's two directions together. Up less down was right to the digit.

**Cause.** Between its steps the readings stand in ([S7](S7-faulty-counter.md)). Each step then put the total right, by up to a digit either way.

**Fix.** While the readings stand in and show power, a difference of less than the counter's smallest step is left alone. Such a counter is now within 1%.

**Test.** `CoarseCounterTest`.

**Tried.** Leaving it alone at rest too: the sum was then two digits off.

**Open.** A counter that is seconds late still moves energy across a reversal, where it cancels: up to 6% of both directions. One with steps of 10 Wh is up to 4% off. Either record is marked `doubtful_counters`.
Ending that means believing the readings over the counter, and they may be what is wrong. `itsLatenessTakesNone` is expected to fail. The SunSpec agent and the simulator have no such counter.

**Cost.** None.
