# M54: Bounds of energy pass 1% with sound counters

Found by: the fixers of pay, in virtual time.

**Showed.** With exact counters and no trip they are mostly 0.4 to 0.9% apart, and up to 1.8% in a direction with little energy. With whole watt-hours they are 7 to 20% apart. The figure itself was within 0.5% in all these runs.

**Cause.** Each turn of a pool's power has [a margin](../decisions/bounds.md#turns) that does not shrink with the direction's energy. And units' [doubts of rounding](M52-owners-behind-coarse-counters.md) are summed, though they mostly cancel.

**Not tried.** A record's doubt does not say whether it is of rounding. With that, a pool could take the root of their squares.

**Verdict.** The bounds are wide and true, so this is [a figure](../../docs/figures.md#bounds-of-pay).

**Test.** `CountedEnergyTest.eachOwnersBoundsHoldBehindACoarseCounter` limits their width.
