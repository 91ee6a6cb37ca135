# I320: A lost Modbus link put half of the energy outside the bounds

Found by: a tester of 0.8.0.

**Showed.** An SMA with a timer of 60 s lost its link for 62 s under 4 kW. True energy was 91 Wh, and the upper bound 50, 2 of 2.

**Cause.** The agent counted unread time as doubt only for the length of a hold, as for an inverter that ends its holds. The pool allows for an unreleased setpoint only until the next record of the same boot, which is to state that energy.

**Fix.** `UnreadLoad` counts the last setpoints for as long as the inverter is neither read nor released, up to its timer. The next record states that as uncounted energy.

**Test.** `ProfileDriverTest.whatItMayGiveUntilItsTimerWhileItsLinkIsLostIsInItsNextRecord`.

**Cost.** The first 10 s of such a gap are in doubt twice. A change of the house in the gap is still allowed for only in those 10 s.
