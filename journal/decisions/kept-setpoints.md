# A setpoint can outlive its agent

A killed bridge gave 37.6 kW for a target of 30, and `met` ([N110](../bugs/N110-a-setpoint-outlived-its-agent.md)). A dead agent and a broken link send the same nothing.
In one case the battery goes on until its own timer ends, and in the other it stops with its hold. No rule suits both, so the question is which way to err.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Both the table and the agent give a time | The longer. | The agent's: the desk could not correct a wrong one. The table's: a swapped inverter would be believed to have the old timer. |
| Neither does | 0, as the protocol of 0.7.0 promised. | `never`: every existing agent would lose its load at the upgrade. The shipped agents default to it themselves. |
| Steering | The load counts as held, so the pool errs low. | Covering at the hold's end, with an alarm: that is the double delivery, only told. |
| A kept load beyond the target, or against it | An alarm. | Cancelling it: if the agent lives, the cancelling load is unasked power. |
| How a successor knows | The log says that a unit may be loaded before it is, and has its bounds after 6 s of silence. | Logging at the silence only: a restart of all nodes just before loses it, and a stated time with it. Bounds from each command in the log's own state: narrowing them races with a revision in flight. Ratings for every unheard unit: one that was never installed would end all proofs. |
| When a logged load ends | The whole time again, from the last moment that the successor knows nothing of. | A time of UTC in the log: no other bound rests on a wall clock. |
| `unfenced_kw` | Whole units, by slot, up to their ratings. 88% of the setting was then in use. | A share for each: small shares are under the inverters' minimums. |
| A stated time in the catalog | No. The pool's log has it. | Agents would write to the catalog, and a pool could not load them without it. |

## Figures

The lab, 800 units, 120 s, seeds 501 to 510. "Without" is the same hardware with `sim_states_revert: 0`, which the planner steers as 0.7.0 did.

| case | delivered %, without | with | false `met`, without | with | unasked %, without | with |
| --- | --- | --- | --- | --- | --- | --- |
| 15% of the agents die, timer 30 s, and a failover | 73.1 | 92.0 | 109 | 0 | 12.6 | 0 |
| The same on real hardware, with no failover | 74.4 | 92.9 | 93 | 0 | 16.1 | 0 |
| A maker is silent for 30 s and its agents live, timer 12.5 s | 100 | 84.4 | 0 | 0 | 0 | 0 |
| Calm, timer 60 s | 100 | 97.8 | 0 | 0 | 0 | 0 |
| The same, with commands up to 0.7 s late | 100 | 97.5 | 0 | 0 | 0 | 0 |
| Calm on real hardware, timer 12.5 s | 100 | 99.5 | 0 | 0 | 0 | 0 |

Where agents die, a quarter of the sound targets get an alarm, since nothing shows that they are sound. The loss in a calm is from units that drop out at random, and are counted on for a minute.

## What failed

- One envelope for the hold and the timer. After a restart it had the nameplate of unknown commands, and the timer's end, so idle units with no timer ended all proofs. They are now two in a row.
- Counting a kept load only in its own log's steering. A parent that has handed its share on has no target to count it toward, and the pool was 13% over for 24 s. A shard's share now begins with it.
- Letting an heir count from when it owns its units. Its sums from just before were still in use, and one target was falsely `met`. The same gap was open for unread units.
- Ending the parent's count at that same moment. For a second nobody steered by it, and power was 9% over.
- Restoring only the enrolled times. Seed 4,000,000,080 of the node world had an agent die just before its cluster, and a false `met` after the restore. A restore now takes the stated times from the newest segments.
- Counting a unit's readings only from when it first stated a time. One that stated it late, with no reading to believe, seemed unread since the planner began, and counted as its ratings both ways although it had no load. One false report so cost a pool of 150 units its `met` (`FalseReportsTest`). A reading that was believed before the time was stated now rules out unknown commands too. Nothing changes for a unit that has always had a time.
- `ends_holds` was first overruled by any stated time, which would have kept each unread SunSpec site in doubt for ever. A time other than 0 and never now ends that doubt itself.

## What is left

A restored pool takes a time that was first stated after its backup to be five minutes ([X305](../bugs/X305-timer-stated-after-the-backup.md)). A shard that is lost once counted only what it last knew to be kept ([P3e](../bugs/P3e-agents-that-die-in-a-lost-shard.md)).
