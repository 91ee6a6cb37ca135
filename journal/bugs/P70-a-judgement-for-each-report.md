# P70: A node that was behind read all units for each report

Found by: a profile of the bench's drill on four cores.

**Showed.** `LossIncident.judge` took 1.6 of the nodes' 24 µs a unit-second, without the compilers, although a loss is fresh for only 2.5 s.

**Cause.** After a sudden loss, a report brings about a judgement if the last one is 0.4 s old. A judgement reads every unit of the log. It was dated by the time up to which
reports have been read, and compared with the time of the newest report. On a node that sheds reading, those can be over 0.4 s apart, and then *every* report was such an occasion.
For a log of 40,000 units that is about 2 ms a report in place of 1 µs, by estimate. So a node that was a little behind when a fault came fell far behind.

**Fix.** The turns are timed by the reports' own clock. Nothing changes on a node that keeps up. A judgement also passes over slow units before it reads their commands.

**Test.** `SuddenLossTest.aReplicaThatIsBehindWithItsReportsJudgesNoMoreOftenThanAnother`.
