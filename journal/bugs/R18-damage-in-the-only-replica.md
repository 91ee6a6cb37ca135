# R18: Neither remedy for damage in the only replica worked

Found by: a tester of the operator's tools.

**Showed.** On real nodes, with one flipped byte in a pool's only log. `restore` failed. After `vouch`, the pool wrote over its sound sealed segments, and gave out old epochs, which all units refused.

**Cause.** The runbook left out that the damaged log must first be moved away. A seal wrote over any file of its number. A vouch took no leap.

**Fix.** A seal first moves a different file of its number, and those after it, to `replaced/`. A vouch for a damaged log first has the catalog give its pool a leap. The runbook and the status name the missing step.

**Test.** `DamagedOnlyReplicaTest`.

**Failed.** The fix of [L19](L19-confirmed-and-not-followed.md) made the leap wait for the damaged log, and the test showed it. That request now waits for no pool.

**Rerun.** After the vouch the pool delivered, and the sound segment was kept. The script's `restore`, which leaves out the runbook's new step, is still refused.

**Cost.** That vouch needs the catalog's majority. One optional field in its requests, which a leader of 0.4.0 ignores. Targets are [refused until the log has taken the leap](R18e-target-before-the-leap.md).
