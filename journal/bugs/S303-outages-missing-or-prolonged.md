# S303: The history lacked outages, or had them last until the next target

Found by: the sweep of 0.8.0 (history 4 and 5, tools 7).

**Showed.** A pause of all nodes for 30 s left no row. An outage of 25 s was listed only at the next target, as one of 86 s. A restart of 6 s was listed as an outage of 66 s.

**Cause.** `Lapses` found and ended a lapse only by the next revision, and only if that had another token. A paused coordinator keeps its token, and a restarted one makes no revision for a dropped target.

**Fix.** A lapse is the age of the last loaded revision at the next sign of a coordinator, whatever its token. That sign is a revision, or a new coordinator's first turn at the record. A coordinator that is in office at the 15th second knows that there is none. A later successor knows so from any alarm that was logged under a newer token, so no new entry or field is needed.
The first attempt went by critical alarms that began within the 15 s. The script of tools 7 still failed, since a dropped target raises only a warning.
Two revisions of one process are compared by its monotonic clock, so a step of the wall clock makes no lapse. A sum of setpoints under a band is no load, since a pool may come to rest with a few watts left.

**Tests.** `AlarmHistoryTest`: `soIsOneThatTheSameCoordinatorTookUpAgain`, `itEndsWhenACoordinatorIsBackAndNotWithTheNextTarget` and `aCoordinatorThatWasSoonBackAndHadNothingToFollowLeavesNone`.

**Cost.** If a second outage follows a short restart before any target, the history has the time under the restart's alarm.
