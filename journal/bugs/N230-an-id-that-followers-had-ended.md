# N230: A coordinator kept an alarm's id that its followers had ended

Found by: the audit's checks `episodes` and `alarm-log`, in `changes`, seed 16017, on starved nodes.

**Showed.** For 35 s two nodes streamed one id and the third another. The critical alarm of the two seemed to be missing from `alarms.csv`.

**Cause.** The nodes' timers had raised one alarm. A coordinator's word ended it on two of them, and they soon raised another. The third node then came to coordinate, with the first id.
No alarm stands again where it has ended, so the two showed its alarm under their own id. The record had it, as critical, under the coordinator's.

**Rule.** While an alarm stands on a replica, its summaries name that id and the last three that it has ended. A coordinator whose alarm has one of those goes on under the id that stands there, or else under a new one.

| option | why not |
| --- | --- |
| A successor always gives a timer's alarm a new id | Every failover would be two alarms, and an end that only some nodes heard would still split the pool's own. |
| Followers show the old id again | A pager that has closed it would not open it. |

**Cost.** Up to 32 bytes in a summary during an alarm. Two ids can still be seen for one round trip. An acknowledgement stays with the id that it was given for.

The rows that were missing in runs 16003 and 16005, as far as their logs print them, were single nodes' `no_coordinator`. The manual says when the record has those.

**Tests.** `OneAlarmForEachEpisodeTest.aSuccessorDoesNotKeepItsTimersIdIfAFollowerHasEndedThat` and `theCoordinatorThenGoesOnUnderTheIdThatStandsThere`.
