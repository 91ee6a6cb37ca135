# M34: Units whose records were late seemed to pull against the rest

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

## A counter that is no later than its readings

It was taken to be prompt. With a third of a real pool's 1 or 2 s late, the pool was paid up to 2.6% too little, and 15 of 24 figures were above `_high`.

**Fix.** The agent finds by how much its counter leads its readings (`CounterLead`), and reports that. The node knows how late the readings are, and so how late the counter is. On three other seeds all 12 figures were within their bounds, and the worst was 1.4% low.

**Tried.** A regression on the slope of power. Behind meters that are 8 s late it found leads of 2 s, and sound pools were paid 1% too little.

**Cost.** A new field, of about 4 bytes in a report with records. A few prompt counters pass for late for a while.

## An agent that states no lead

Its counter was taken for prompt. With a third of them 2 s late, 7 of 16 figures were above `_high`.

**Fix.** The node marks such a record as undated, with the readings' lateness as the most. Each step may then have come that much sooner, but not before its command, so the unit's fitted dead time bounds it too.
The shipped agent learns its lead from its first loads, and that dates the records just before. On 24 fresh seeds no figure was outside.

**Cost.** The figure is as it was, up to 5.6% low. A pool of such agents has [wider bounds](../decisions/uncounted-energy.md#widths), also if its counters are prompt.

**Test.** `CountedEnergyTest.andAreNoWiderThanTheFigure`, `unitsWithLateReadingsDoNotSeemToPullAgainstTheRest`, `norDoThoseWhoseCountersAreAsLateAsTheirReadings` and `evenIfTheirAgentsStateNoLead`.
