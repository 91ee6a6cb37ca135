# N47: A reversal that no unit has shown counts as instant (open)

Found by: a tester of the verdicts of 0.6.0.

**Showed.** 60 homes that rest for 20 s before they reverse had only discharged. 631 kW were offered in time downward, and 31 came.

**Cause.** `Census` takes a unit's rest as 0 until one has been seen.

**Not tried yet.** Count a kind that has not reversed as untested that way, and try it with small loads, as `Readying` does for sleepers. Without those loads no sound pool would be covered before its first reversal.

**Test.** `OfferedPowerTest.aReversalThatNoUnitHasShownIsNotOfferedInTime`.
