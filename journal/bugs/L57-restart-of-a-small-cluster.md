# L57: `nodes restart` gave up on a cluster of one or two, and left the node resting

Found by: a tester of the operator's tools, on real processes.

**Showed.** The command exited with 2 as soon as the node had stopped.

**Cause.** It took a listing that failed for the end, though it had just stopped the only node that could give one.

**Fix.** While it waits for the new process, such a failure is printed as one more thing to wait for, up to `--timeout`.

**Test.** `RestartOfTheOnlyNodeTest`.

**Cost.** None.
