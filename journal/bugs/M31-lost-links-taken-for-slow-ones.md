# M31: Lost links were taken for slow ones, which widened the bounds of pay

Found by: the test of [M30](M30-a-reversal-taken-for-not-following.md).

**Showed.** With flapping links and no counters, a statement's bounds were up to 40% of its energy apart in 2 of 10 phases, where the test allows 35. All of the excess was the doubt about late commands.

**Cause.** Each lost command counted towards widening the fence window, also one that was sent while the unit's link was down. Statements take a wide window for a sign that all commands came late.

**Fix.** A loss that shows as a unit comes back from a silence of its own does not count. No wider window would have got that command through.
It still ends a window of under 1.5 s. Without that, setpoints did not outlast every failover.

**Tried.** At first a silence of the whole pool did not count either, though its cause is common and may be slowness. That failed the gate: in `pool-silent`, 10.8 impossible targets a run got no `short`, where the baseline has 10.
The wide window also makes holds longer. Without it, the units of the next silence stopped 2 s sooner.
A gap of 3 s then counted as such a silence even among a few units that report every 10 s, which brought the bug back there. Their period is now allowed for (`LinkEstimateTest.aSilenceAmongUnitsThatReportSeldomIsNotOneOfAll`).

**Cost.** None.

**Test.** `StatedEnergyThroughFaultsTest.aReversalIsNotTakenForAUnitThatDoesNotFollow`.
