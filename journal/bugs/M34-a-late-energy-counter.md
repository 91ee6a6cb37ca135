# M34: Behind a late energy counter, a pool's energy lies above its bounds (open)

Found by: a tester of pay, once, and then in virtual time.

**Shows.** With counters that are 8 s late, all eight figures of four pools lay above `_high`, by up to 2.2%. Each unit's own energy was right.

**Cause.** An agent suspects a counter only if it stands still, and noise moves a fine one all the time. So its records state no doubt, and have their energy 8 s late. No model is that slow, and what cancels between units is misjudged.

**Tried.** The agent compared the counter's first watt-hour after a rest with its readings, and went by those if it was over 2 s behind. Seven of the eight figures were then within their bounds.
But the worst was 6.5% too low where it had been 3.3%, and two owners lost over 2 Wh beyond theirs. That was taken back.

**Test.** `CountedEnergyTest.theBoundsHoldBehindAnEnergyCounterThatIsLate` is expected to fail.
