# N308: A restart within the lead forgets that units have left or joined

Found by: reading the mend of [N305](N305-rest-made-up-houses-that-left.md). It is open.

**Showed.** In the lab a maker's units were retired, and all nodes were restarted 6 s later. The rest then made up those houses until the values that were declared with them had passed, as they always did in 0.8.0. The total of the pool's present units is right meanwhile, so its targets can be `met`.

**Cause.** Which declared seconds still count those houses is only in the memory of the replicas that saw the change.

**Not mended.** A step in the declared values does not tell such a change from the houses' own. The log would have to keep it beside them, which changes its format.

**Tests.** `BaselineHasATimeTest.norAfterARestartWithinTheLead`, which is marked as expected to fail.
