# What no load has shown is `untested`

**Problem.** The status asserted two things that reports cannot show. It listed sound units with a high minimum power as `not_following`, and called a sound idle pool `uncovered`.
Three rounds of finer signs ([P7](../bugs/P7-troubles.md)) each left some.

| option | outcome |
| --- | --- |
| Finer signs | A sleeper with a minimum of 900 W sends what a dead unit does, until it gets a larger load. |
| Test loads with no target | They move batteries with no order from the operator. |
| Say that it is not known | Chosen. |

**Rule.** A unit is `not_following` only once it has failed an exam. The lesser signs list it as `untested`, and steer as before.
A pool that is covered only if its idle units are awake has the condition `untested`, and still does not count as covered.

**Wrong guess.** Exams were taken to be sound. One sound unit in 17,000 failed one: its house had it above any minimum, so 210 W counted as a telling load, and its meter rounded that to 100 W.
No load under 600 W can be failed now (`onlyALoadThatNoMeterRoundsAwayCanBeFailed`).

**Cost.** A dead unit is `not_following` after minutes, and no longer after seconds. One that gives half of its setpoint passes exams, and stays `untested`.
