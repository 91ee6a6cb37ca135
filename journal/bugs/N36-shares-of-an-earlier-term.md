# N36: A returning coordinator granted its earlier term's shares (fixed)

Found by: a tester of clients' histories, on real processes.

**Showed.** `nodes rest` and `resume` moved the coordinator of a pool with shards to and fro. One that came back allocated -1,278 kW for a target of +1,489 kW, and batteries charged.

**Cause.** While shards steer to more than the target, no share may rise above the last that was granted. Only a leader wrote that, but it lived as long as the replica. So the first plan of a second term was cut to the last shares of the first, sign and all.

**Fix.** [Nothing that a leader planned outlives its term](../decisions/nothing-outlives-a-term.md). The shares, their grantees, the time of the last plan and the own log's aim and plan have one owner, which is made anew when a term ends.

**Cost.** None was seen.

**Test.** `NothingOutlivesATermTest.theSharesOfAnEarlierTermAreNotGrantedAgain`. Without the fix, power falls to -11 kW under a target of +40 kW.
