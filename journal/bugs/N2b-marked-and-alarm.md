# N2b: An alarm was dropped as the copy of a marked notice

Found by: a developer, while fixing or checking related bugs.

**Showed.** One node said that a target awaited meters, and died or was cut off before that reached the log. Another's alarm had the same key, so a client heard only the notice that is no alarm.

**Cause.** An alarm got `repeat` 1 only from a replica that knew of the marked notice.

**Fix.** A replica that sees both tells the alarm again as 1. So does one that lost touch with a peer while the verdict was open, and a successor that answers for a target which nobody judged.

**Test.** Three of `LateVerdictTest`, from `aSuccessorThatNeverHeardOfTheMarkedNoticeFollowsItUp` on.

**Not taken.** Giving the marked notice a number of its own. Clients of 0.4.0 are told that a first verdict has 0.

**Cost.** A target that is never proved gets a second alarm, 8 s after its deadline, if a node came or went meanwhile.
