# N27c: A successor doubted cut targets anew, and some were never judged

Found by: a tester of the fix of [N27](N27-followed-part-of-a-cut-target.md).

| how it showed | cause | fix | test in `LimitToAwardTest` |
| --- | --- | --- | --- |
| After a failover, `unconfirmed` by 56 to 69 kW for targets that had lacked 5. | The successor judged the last 12 s again, from skimmed reports. | Of a target whose last call it did not have, it tells only a proved miss. | `aSuccessorDoesNotDoubtWhatItsPredecessorHasJudged` |
| By reading, with a keep under the deadline, the followed part was not judged. | The ramp down began first. | Its last call comes before the ramp. | `aCutTargetThatRunsOutBeforeItsDeadlineIsJudgedBeforeTheRamp` |

**Cost.** If a coordinator is lost at a cut target's last call, the operator has the alarm of the cut, and no size for a mere doubt about the rest.
