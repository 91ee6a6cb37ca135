# N63: A stale echo ended a standing target

Found by: a tester of a running cluster's history.

**Showed.** One node had been cut off for 25 s when the other two restarted. A target with a keep of 30 s was ended after 6 s, with a false `operator_silent`.

**Cause.** Each entry has the last reading of every replica's clock, however old. After the restart only the third node's could date the entry, and made it 25 s older than it was.

**Fix.** An echo says for how many whole seconds the coordinator had had it, and `Dating` adds those, less the drift. The target is then followed for its keep.

**Not taken.** Running a target out by its least age. A successor's first revision logs the greatest age, which then is the least too. And a target could be followed beyond its keep.

**Cost.** A new field in the log, which is empty unless a replica has been silent for a second. A target can still end a second early, and by 0.2% of the time for which that node had been cut off. Entries of earlier releases are dated as before.

**Test.** `StaleEchoTest`.
