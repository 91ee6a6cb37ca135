# P60: A limit of zero that is loaded late is passed (open)

Found by: [the audit](X6-seen-and-not-traced.md), which saw up to 124 W.

**Cause.** It was put down to inverters that rest before they turn. In the test it is plain lag. Areas with 35 to 96 kW are stopped 5 s before the limit. They give up to 4 kW as it begins, 800 W a deadline later, and reach the checker's 10 W after 15 s.
Nearly all of that is one home in each area, which settles with a time constant of 2.5 to 3 s.

**Why it is not mended.** Only a load against the tail could end it sooner.

- The limit is zero both ways. That load passes it by itself as the tail fades, if its revision is the last or its unit falls silent.
- It would have to match the tail to 10 W. Those homes' meters are seconds late, and the noise of one is more than that.
- A lone unit that must rest before it turns is off its baseline for that time under any setpoint.

**Tests.** In `GridLimitsTest`, `soIsOneThatIsLoadedOnlySecondsAhead` is expected to fail. `itsUnitsAreAllStoppedAtOnceAndStayStopped` has the bound that holds.
