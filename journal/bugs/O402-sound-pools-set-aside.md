# O402: Pools that got their targets were set aside for those that did not

Found by: drills of `overload`, at half and at three quarters of the processor.

**Showed.** A node set three sound pools aside for 8 s while another node's pools failed. At half, a pool that had taken every target lost its place to larger ones that took none.

**Cause.** A node counted the lost targets and late ticks of the pools that it only followed, though it can set only its own aside. And a cut went by sold power alone.

**Fix.** Only the pools that a node leads count. Within a priority, a cut keeps those that got their last target.

**Tests.** `PoolTriageTest.whatOtherNodesLoseSetsNothingAsideHere` and `poolsThatGetTheirTargetsAreNotSetAsideForThoseThatDoNot`, which came with the fix.

**Cost.** Among equal priorities, the pool that has sold the most may be the one to go. A pool that must be served needs a `priority`.
