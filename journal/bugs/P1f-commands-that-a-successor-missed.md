# P1f: A successor misstated commands that it had missed

Found by: the audit, seeds 8712 and 8806.

**Showed.** Six revisions in a new coordinator's first second stated up to 21 kW other than units were told. In the lab, with reports every 4 s, a successor that had just been paused was off by up to 12 bands.

| cause | fix |
| --- | --- |
| A replica that learns of a commit after its fence window has no time for its commands. It took the next renewal for a change, and so a true change for one within the maker's gap. It thought those units idle, left them out, and let their holds end (8712). | The first command after a missed one may be a renewal. It delays the replica's own next change, but makes no other count as refused. |
| Until a unit reported, a missed command was in no figure. | It is in `if_heard_kw` (`UnseenOrders`). |
| A setpoint that ends before a renewal could arrive counts as zero, and was in no figure either (8806). | It is in `if_heard_kw`. |

**Tests.** `AllocatedPowerTest.soItIsUnderASuccessorThatWasPausedJustBefore`, `SentCommandsTest.whatLooksLikeAChangeMayRenewACommandThatWasMissed`, `PlannerTest.aSetpointThatEndsBeforeANewOneCouldArriveIsStillStated`.

**Rejected.** Steering by missed commands. A lost coordinator's last revision often never leaves, so its units would count as deaf after a failover.

**Limit.** A node that has just started cannot date the entries on its disk, and a snapshot has no commands. Their holds may have ended an hour ago, and only a wall clock could tell.
If it coordinates within a hold of them, it knows a unit's setpoint only from that unit's next report. With reports every 4 s the lab's revisions are then off by up to 8 bands.
To wait for those reports would leave the pool unsteered for as long. So a revision states those units' nameplates as `unknown_kw`, and the truth is within that (`oneThatHasJustStartedStatesWhatItCannotKnowUntilAllHaveReported`).

No coordinator could state more. All nodes may die just before a committed command leaves, or just after. Their disks are then the same, and so is all that the unit has sent, until it next reports.
It is under another setpoint in the two cases, so no one figure is true of both. Nor can it be commanded anew before it has been heard. Waiting would only put off the first revision, for as long as any unit is silent.

**Cost.** After a missed command, a change that the maker does refuse is counted until the unit's next report.
