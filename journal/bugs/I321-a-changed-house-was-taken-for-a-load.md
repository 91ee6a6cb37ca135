# I321: A changed house was taken for a lost release

Found by: a tester of the fix of [I301](I301-a-confirmed-release-was-never-checked.md).

**Showed.** With a guessed baseline, a moving target and no fault, houses went from 0.3 to 1.3 kW. The pool then charged 5 kW at a target of 0, and gave 3 kW for 10. After a killed 0.8.0, loaded units stayed silent until their timer.

**Cause.** Any power within the span of all setpoints since the last rest counted as a load. A moving target never narrows that span, and a journal of version 1 has none.

**Fix.** A power that has left both the last setpoint and the last reading under load is the battery's own. Within the span that counts once the API has taken another release, sent after that reading. The first try counted any second release, and seed 64 of `UnrulyApiTest` lost both while its battery was offline.

**Test.** `PossibleLoadTest.soDoesOneWhoseHouseLiesAmongItsEarlierSetpoints` and `andOneThatAJournalOfTheFirstVersionHasAsLoaded`.

**Cost.** Such a battery gets one more release, and needs a rest of 31 s, where 0.8.0 took 11. A load that late readings had not yet shown is taken for the house if the load after it and two releases are all lost.
The tester's run now gives 8.9 kW for a target of 10, where it gave 3 and 0.8.0 gives 10. That is likely one battery whose house stands at its last load, but it was not traced.
