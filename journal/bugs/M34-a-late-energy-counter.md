# M34: Behind a late energy counter, a pool's energy lay above its bounds (partly open)

Found by: a tester of pay, once, and then in virtual time.

**Showed.** With counters that are 8 s late, all eight figures of four pools lay above `_high`, by up to 2.2%. Each unit's own energy was right.

**Cause.** An agent suspected a counter only if it stood still, and noise moves a fine one all the time. So its records stated no doubt, and had their energy 8 s late. No model is that slow, and what cancels between units is misjudged.

**Tried.** The agent compared the counter's first watt-hour after a rest with its readings, and went by those if it was over 2 s behind. Seven of the eight figures were then within their bounds.
But the worst was 6.5% too low where it had been 3.3%, and two owners lost over 2 Wh beyond theirs. That was taken back. With lags of up to 14 s in the fit, six of the eight were still outside.

**Fix.** The agent finds such a counter in that way (`LateCounter`), but still goes by it. Each record states its difference from the readings as a doubt.
All 16 figures of eight pools are within their bounds, and none of 960 sound units was taken for late.

**Open.** The figure itself is as before, up to 3.3% too low. If every counter is that late and the target jumps, the bounds are three to seven times the energy.

**Test.** `CountedEnergyTest.theBoundsHoldBehindAnEnergyCounterThatIsLate`. `andAreNoWiderThanTheFigure` is expected to fail.
