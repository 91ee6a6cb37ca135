# X305: A restored pool knows no timer that was first stated after its backup

Found by: the sweep of 0.8.0.

**Showed.** After a restore, the load of a dead agent is delivered twice if its `revert_ms` was not enrolled, and was first stated after the backup. A pool then gave 230 kW for 200, with verdicts of `met`.

**Cause.** Only the lost log knew that time, and an unheard unit with no time counts as having no load. To mend it, a restored pool would have to presume a load for every unit that it has not heard.

**Fix.** For five minutes after the leap, a unit that has no time and has not been heard counts with its ratings, toward the aim and no further. The leap says when it was made (`Leaps`), so a later planner presumes only for what is left of that time, and nothing new is stored.

| not chosen | why |
| --- | --- |
| The longest time that the maker's other units state | In the sweep's script the others state none. |
| A made-up time in the catalog or the log's rows | It would reach rosters, backups and grid limits, and each later restart would presume again. |
| Only doubt, with no held load | That keeps `met` away, and still delivers twice. |
| No end | A unit that was never installed would end all proofs. |

**Tests.** `LoadOfALostLogTest.soDoesATimeThatWasFirstStatedAfterTheBackup`, for quick and slow units, and the two after it. The marked test now gives the planner a real leap and the date.

**Cost.** For five minutes after a restore, a pool gives less by the ratings of its unheard units, with an alarm. Pools with timers paid that already. The sweep's script now gives 172 kW for 200, where it gave 230.

**Left.** A time that only the lost log knew, and that outlasts the outage by more than five minutes.
