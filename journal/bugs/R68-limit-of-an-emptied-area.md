# R68: A limit on an area with no unit was confirmed, and limited nothing (fixed)

Found by: a tester of the operator's tools, on real processes.

**Showed.** A table of units renamed a limited area, with no warning. A later limit of zero under the old name was taken, and the feeder gave 28 kW.

**Cause.** An area that had a limit counted as known, so that the limit can be withdrawn.

**Fix.** Such an area takes a withdrawal, and rows that change nothing, but no new limit. The change that takes its last unit away says so.

**Test.** `NoSlipIsSilentTest.anAreaThatHasLostItsUnitsTakesNoNewLimit`.
