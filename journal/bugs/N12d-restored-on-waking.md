# N12d: A follower that woke said `restored` in a new fault

Found by: a developer, while fixing or checking related bugs.

**Showed.** In 1 of 200 runs with a derate and a paused node, that node said `restored` 2.3 s into the derate, after the coordinator's alarm.

**Cause.** It read the summaries that had waited for it in order. An old `met` ended an old alarm before it came to the new one.

**Fix.** A replica that has stood still ends no alarm until it has had half a second to catch up.

**Test.** `RestoredTest.aFollowerThatWakesIntoAFaultSaysNoRestored`.

**Cost.** Its own alarm stands until the next proof.
