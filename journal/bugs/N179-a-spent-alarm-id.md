# N179: A node's own alarm spent the id of the next episode

Found by: node seed 3001420060, on a405aadf.

**Showed.** Two nodes streamed one episode under ids that differed by 1.

**Cause.** A clock had been ahead, so each id was only the last plus one. A node that was cut off gave that id to its own `no_coordinator`. The coordinator later gave the same to a new episode. An alarm that has ended never stands again, so that node showed it under yet another.

**Rule.** A coordinator's ids are even, and those that a node makes by itself are odd.

**Test.** `OneAlarmForEachEpisodeTest.theAlarmOfANodeThatWasCutOffDoesNotSpendTheIdOfTheNextEpisode`.

## A replica that left and came back

Overloaded seeds 1005070155 and 1005070334, on 84d78b74, had two ids too. The pool's alarm had turned to `no_coordinator`, and a replica then moved away. Its node took that alarm for its own by the cause, and ended it. When the replica came back, the alarm needed a new id there.
A node now ends only an alarm whose id is odd too (`AlarmRouteTest.thePoolsAlarmDoesNotEndWithAReplicaThoughNoCoordinatorWasHeard`).

## An alarm that was over came back

In node seed 65, on 6d4226f0, a node showed an alarm that it had ended once more, under a new id and with 0 kW. Two cuts had just healed, and one node had not heard of the end.
An alarm whose trouble is over now stays ended (`OneAlarmForEachEpisodeTest.norDoesItComeBackUnderAnotherIdIfItsTroubleIsOver`).
