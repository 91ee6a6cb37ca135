# M7c: A trip lost what the unit had counted, and the pool had not stored

Found by: the audit.

**Showed.** With [counters](M7-counters.md), the audit's pools were still paid up to 2.2% too little in one direction, and 8.7% where units tripped as all nodes were killed.

**Causes.** The audit's batteries were played again from the commands that they applied, once as far as they had reported and once as far as was stored. Upward energy that was not paid, in Wh:

| cause | 8308, pool 0, of 2,346 | 8308, pool 1, of 5,314 | 8203, pool 0, of 5,623 |
| --- | --- | --- | --- |
| delivered under a command, and never reported | 96 | 40 | 16 |
| reported, but not heard, or only in the memory of nodes that died | 81 | 3 | 0 |
| falls whose counters a later trip lost, and placing in time | 10 | 48 | 87 |
| taken off the pool for commands with no record | 17 | 0 | 0 |

The third was mostly a lease that ran out just before a command that never came. With no later record of that boot, it looked replaced, and up to 12 Wh of one unit's fall were dropped.

**Fix.** One mechanism ends all four. The agent notes in its journal whatever it has counted since its last record. After a reboot an open record is closed as `cut_short`, and a fall goes into the next record,
where it also shows that the one before ran out. `OpenRecords` stays for agents that take no notes.

**Tests.** `AgentCountersTest`, `FileJournalTest`, `FailSafeTest`, `test_agent.py`, `CountersTest.aFallBeforeARebootIsPaidByTheNextRecord` and `CountedEnergyTest.aTripLosesAtMost*`.
Seed 8308 again, with notes in the audit's units: all 32,234 applied commands have their delivery, and the four directions are +0.7, 0, -0.5 and -0.4% off, which is 34 Wh at most. Timing is real, so the faults differed.
In virtual time, over four seeds on ideal and real hardware, four trips of a third cost 0.05 to 0.44%, and three while all commands are late 0 to 0.29%.

**Cost.** About three synced writes a second while a unit works, where there was one for each command: about 16 MB a day, and 1.1 GB in blocks of 4 KiB. See [M7d](M7d-slow-flash.md).

**What no system can know.**
- *The time after the last write.* A power cut gives no warning. More notes shorten it, and none end it. If all units trip within a run of one minute, that is up to 1.2%. An inverter's lifetime counter does not help: delivery is power less a baseline,
  and the counter also has whatever the battery did for its owner until the agent was back.
- *Which way a link is slow.* Echoes show only the sum of both delays. In 8405 a unit of 50 kW got every command 1.3 s late, and was placed that much too early, so it seemed to pull with the pool where it pulled against it.
  With lost falls, that paid 3.5% too much of 2.4 kWh downward. Such an error moves both directions alike, and no owner's energy. The middle of the round trip would halve the worst case, and wrong every unit whose reports are the slow part. A wall clock on site would tell, and the protocol asks for none.

**Tried for late commands.** Twenty-six pools of the audit were stated again with each command at its true arrival, which is the most that a wall clock on site could give. The mean error of a direction stayed at 0.25%, and 4 of 48 were beyond 0.5%, not 6.
Half of the way, which is the most that the middle of a round trip could give, left 3. Neither was built: each needs a new field in every record, and most of the error is trips and the model. Taking a quarter second after each trip off the pool, where it pulled against the rest, made 7.

**Open, and not impossible.**
- A unit's last fall is modelled if no record follows within ten minutes: up to 19 Wh off for one unit. Only a record can carry it, and none may stand without a command. After a wind-down it is 0.1 to 0.4 Wh on average. On 20,010 falls whose counters did come, the model was 0.21 Wh off on average, and 7% low. Scaling it by the unit's earlier falls left that mean, and made the worst 15 Wh for 11. A fix would take a new kind of row, or a command of zero from a pool at rest.
  Giving every setpoint of zero the longest hold puts most of a fall into its record. Over ten runs of 120 units the mean error fell from 0.11 to 0.08 Wh, and the worst from 5 to 1.5 Wh, which is within the test's limit.
  It was not kept: a lease that runs out still leaves its fall, and the change moves every run of the planner, whose promises were not checked with it.
- Power within a record is modelled: see [M7b](M7b-time-in-band.md). The finer model that was tried there gave +0.5, -0.1, -0.4 and -0.3% for this run, and made another pool worse.
- Agents without notes or counters keep their errors.

`CountedEnergyTest`, `AgentCountersTest` and `StatedEnergyThroughFaultsTest` expect the first remainder, the last fall and agents without counters to fail.

**Since then.** What this page leaves open is closed by [bounds](../decisions/bounds.md).
