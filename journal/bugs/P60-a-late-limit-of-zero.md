# P60: A limit of zero that is loaded late is passed (open)

Found by: [the audit](X6-seen-and-not-traced.md), which saw up to 124 W.

**Cause.** A released inverter that must turn to serve its house rests first, for up to 20 s. Its lost baseline is delivery, and no setpoint shortens the rest.

**Fix.** None has been tried. Another unit of the area could be loaded against it, where there is one. A planner now only takes load off an area.

**Test.** `GridLimitsTest.soIsOneThatIsLoadedOnlySecondsAhead` in the lab, expected to fail.
