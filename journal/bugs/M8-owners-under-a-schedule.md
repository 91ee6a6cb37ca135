# M8: Under a schedule, owners' energy was far from the pool's

Found by: the outside review of 0.4.0.

It was from 91% under to 68% over: with shards and `limit_to_award`, while a silent operator's target ramped down, and where the target opposed the schedule.

**Cause.** A record's scheduled share came from the target, and not from what was followed. And what a target cancels of the schedule is in no record.

**Fix.** `ScheduledShares` takes the share from the pool's own log, as the schedule over target and schedule less `short_w`. That mends stored records too.
In each quarter-hour with a schedule, what still separates the owners from the pool is divided by availability and rated time in force. It is added only up to the pool's own energy in that direction, and otherwise taken off the other.

**Test.** `OwnersAndPoolAddUpTest`.

**Rejected.** Dividing the schedule by setpoints. Near a sum of zero, one small setpoint would get all of it.

**Cost.** On a day with a schedule, `owners.csv` first works out the pool's statement.
