# N182: A target was `met` by one unit's load, counted twice

Found by: fresh seed 7227 of the market's world, on c2675ec7.

**Showed.** A target of -93.6 kW was `met`, and power never passed -87.5.

**Cause.** A unit with a late meter got its first load after a reboot, and showed it sooner than its response allowed. So its time to wake up stayed open. The next reading repeated -8.3 kW, which fitted a slow fall toward that sleep, and the unit was taken for stalled. What a stalled unit reads counts as a draw at rest, beside the path of its response.

**Rule.** A reading counts as a draw only once the response has come to rest. Until then the unit is anything from rest to that reading.

**Test.** That seed, in `RareMarketSeedsTest`. A scripted unit did not show it, since it takes a kind that has been learned as slow. A change that shifts the seed leaves this without a test that fails.

## A `short` of twice its target

Seed 7315 of the same search said that 15.7 kW lacked of a target of -7.8, within true bounds. All units had tripped, and the size went by the last that their counters had said.
While no unit answers, a `short` now gives the whole target, as one of a standing target does (`VerdictsTest.aShortOfAPoolWhoseUnitsAreAllSilentIsItsWholeTarget`).
