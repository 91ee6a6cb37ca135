# L70: A restore of many pools gave up while their logs started

Found by: [a run at the limits](X12-known-faults-of-the-log.md#at-the-limits).

**Showed.** Two restores of two, of 1,300 pools on three starved nodes, ended with "the catalog has no leader". So did `pools apply` with as many new pools, on three busy cores.

**Cause.** All logs start at once, and meanwhile the catalog cannot keep a leader. A command repeated a 503 for 15 s, however much work it had given the cluster.

**Fix.** These two commands repeat each request for a second for each log, if that is longer, and say what they wait for. Once a request has waited so long in vain, the later ones have 15 s again.

**Cost.** With 1,300 pools, a cause that does not pass is shown after 15 s, but ends the command only after 22 minutes.

**Run again.** Beside twelve busy loops the restore waited for the catalog, and went on. The loops were ended after four minutes, and other tests then shared the cores. It had restored over 1,230 pools with no failure when our own limit of 25 minutes ended it.

**Test.** `NodeClientTest.aCommandThatWaitsLonger...`, and the one after it.
