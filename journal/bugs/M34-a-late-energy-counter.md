# M34: Units whose records were late seemed to pull against the rest (partly open)

Found by: a tester of pay, once, and then in virtual time.

**Showed.** With counters that are 8 s late, pools were paid 3% too little, and the truth lay above `_high`. With only a third of them late it was 18%.
Real hardware whose coarse counters made it go by its readings lost 5%, and half of its figures were outside their bounds.

**Cause.** A record's energy was drawn when the agent saw it. At each turn of the target, units that show theirs later than others then cancel against those.
And an agent suspected a counter only if it stood still, but noise moves a fine one all the time.

**Fix.** The agent goes by its readings once they show a load after a rest before the counter does (`LateCounter`). The counter still corrects their sum.
The node stores with each record that was summed from readings how late those are, by the unit's `meter_lag_ms` and its meter's span. A statement draws it that much earlier (`Backdating`), and its bounds allow for half of that either way.
A reading that still changes now counts for 10 s after its setpoint, where late ones were cut off at 5.

Mean and worst error of a direction, for 120 units on sharp targets. Each cell has 16 figures, and the later ones are of seeds that nothing was fitted to.

| counters | before, % | now, % | mean width before and now, % |
| --- | --- | --- | --- |
| a third 8 s late | -18, -44 | -0.1, -0.3 | 107, 3.5 |
| the same on real hardware | -17, -33 | -0.4, -0.8 | 116, 5.2 |
| all 8 s late | -2.8, -7.9 | -0.4, -1.5 | 380, 11 |
| the same on real hardware | -1.6, -2.8 | -1.0, -2.5 | 367, 22 |
| a third 1 s late | -1.8, -4.6, all outside | -0.4, -0.8 | 0.6, 3.3 |
| real hardware, all 2 s late and refreshed every 2 s | -6.0, -16, and 15 outside | -2.3, -4.7 | 6.7, 12 |

**Tried.** Going by the readings without dating them: real hardware lost up to 22%, since each maker's are late by another time.
Going by the counter, with its difference from the readings as a doubt: that is the column "before".

**Cost.** Such records are `doubtful_counters`. An agent that reads its power only for reports has only the late counter while its links are down, and doubts all of that time.

**Open.** A counter that is no later than its readings is taken to be prompt. With a third of a real pool's 1 or 2 s late, it is paid up to 3% too little, and half of the figures are above `_high`.
The example agent still finds a late counter only if it stands still.

**Test.** `CountedEnergyTest.andAreNoWiderThanTheFigure` and `unitsWithLateReadingsDoNotSeemToPullAgainstTheRest`. The one after it is expected to fail.
