# I300: A restart of the gateway doubled the power

Found by: the sweep of 0.8.0.

**Showed.** 30 batteries gave 40 kW, with readings 5 s old. After SIGTERM and a start they gave 60 to 81 kW, with no alarm, 4 of 4.

**Cause.** The journal forgot a battery once the API had confirmed its release. A new process took its first reading, which still showed the load, for the baseline.

**Fix.** `PossibleLoad` keeps the battery and its former baseline in the journal until a settled reading shows no load. See [the decision](../decisions/gateway-believes-readings.md).

**Test.** `PossibleLoadTest.aRestartTakesNoLoadForTheBaseline`, `aJournalOfTheFirstVersionOpensWhole` and `UnrulyApiTest`.

**Cost.** The journal has version 2, which 0.8.0 cannot open. A load beyond the earlier ones waits for one sync, as a first load did. After a journal of version 1, a unit whose baseline is a guess is silent for about 21 s.
