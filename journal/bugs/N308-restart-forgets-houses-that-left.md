# N308: A restart within the lead forgets that units have left or joined

Found by: reading the mend of [N305](N305-rest-made-up-houses-that-left.md).

**Showed.** In the lab a maker's units were retired, and all nodes were restarted 6 s later. The rest then made up those houses until the values that were declared with them had passed, as they always did in 0.8.0. The total of the pool's present units is right meanwhile, so its targets can be `met`.

**Cause.** Which declared seconds still count those houses is only in the memory of the replicas that saw the change.

**Fix.** The declarations carry those houses whenever there is a new group of them, with the last second that they bear on. A new process, or a restored log, begins with the last such list.

**Test.** `BaselineHasATimeTest.norAfterARestartWithinTheLead`.

**Cost.** A new field of a stored revision, which 0.8.0 passes over.

**Left.** All nodes stopping in the two seconds between such a change and the next declaration.
