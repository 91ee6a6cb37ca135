# M31: Lost links were taken for slow ones, which widened the bounds of pay

Found by: the test of [M30](M30-a-reversal-taken-for-not-following.md).

**Showed.** With flapping links and no counters, a statement's bounds were up to 40% of its energy apart in 2 of 10 phases, where the test allows 35. All of the excess was the doubt about late commands.

**Cause.** Each lost command counted towards widening the fence window, also one that was sent while the unit's link was down. Statements take a wide window for a sign that all commands came late.

**Fix.** A loss that shows as a unit comes back from a silence does not count. No wider window would have got that command through.
It still ends a window of under 1.5 s. Without that, setpoints did not outlast every failover.

**Cost.** None.

**Test.** `StatedEnergyThroughFaultsTest.aReversalIsNotTakenForAUnitThatDoesNotFollow`.
