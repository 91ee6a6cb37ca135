# M7: A record had no time, a gap no meter, and a trip lost the open record

Found by: the outside review of 0.4.0.

**Showed.** Lost links, late commands and trips were each paid about 1% too little, and single owners over a tenth. No reader of those records could mend that.

**Fix.** A record may carry `Counters`: its start on the unit's clock, its energy up and down, and the same for the fall before it. Every report repeats the open record.
Each replica keeps the last in `OpenRecords`, and after a reboot puts it among the unit's records once the unit's list shows that it was never closed.
`Arrivals` carries a run of records across its gaps by the clock. `UnitPower` pays the counters, and `Outline` scales each direction of the model to them.

| choice | why |
| --- | --- |
| Counters of each record, and no totals since boot | A row can be checked and paid alone, and the mean predicts nearly all of it. |
| A whole open record in each report | The leader does no arithmetic, and stores it by the usual path. |
| `records_held`, and 15 s of patience | A stored record is final. A list that is left out, or a straggler from an earlier boot, must not put a part in place of a closed record. |
| Always in the log, and in a segment only if its cut allows format 4 | 0.4.0 passes over the fields, so dispatch needs no gate. |
| In the leaf by way of its salt | Proofs keep their format, and earlier verifiers their use. |

**Tests.** `CountedEnergyTest`, `CountersTest`, `OpenRecordsTest`, `AgentCountersTest`, `test_agent.py`, and the rule `counters` of `conformance`. The drill's checker and the seeded
runs take a record that was never closed only if the unit reported just that one before it tripped.

Error against the meters, over four seeds of 120 units on sharp targets for 300 s, in virtual time, on ideal and real hardware:

| run | pool, with counters | pool, without | each unit, without |
| --- | --- | --- | --- |
| no fault | -0.16 to 0% | -0.21 to 0% | median -0.4 to -1.3% |
| all commands 1.8 s late for 100 s | -0.15 to 0% | -0.51 to +0.16% | the same |
| links down half the time | -0.46 to +0.44% | -1.9 to +0.5% | median -1.2 to -4.4%, some lose over half |
| four trips of a third | -0.41 to -0.07% | -1.6 to -0.1% | median -1%, worst -24% |
| commits of up to 2 s | -0.43 to 0% | | |

With counters the median unit is 0.1 to 0.5% low, since the meters were split by sign five times as often as the agent does.

**A bug of this fix.** A boot that began while all commands were late had no prompt one to date its clock by, and seemed to pull against the rest: up to 2.2% low, and 3.2% on real nodes.
Such a boot is now dated as in [M1b](M1b-all-commands-late.md), until its clock reaches a time with the usual fence. Six such runs are 0.06 to 0.7% low, two directions of them over 0.5%.
A unit's last fall was dropped if a command followed that had come too late, and no record after it: 0.9% of an overloaded run. With counters it is now modelled.

**Tried.** A fall as one net figure: slow batteries reverse within it, and single owners lost up to a fifth. Adding a record's miss evenly, as is done without counters: real hardware on flapping links was 0.8% low.

**Cost.** A report grows by 30 bytes, which is 5 MB a day to each holder. A sealed row grows by 0.3 to 0.7 bytes, about 25 kB for a unit's day at 0.8 commands a second.
A journal entry grows by 24 bytes, and 26 in the example. Each replica keeps 128 bytes more for a unit.

**What was left** is in [M7c](M7c-notes.md).

**With 0.4.0.** Its every query and `verify` end with "is in format 4, which needs a newer release", before any row. So a replica of a pool that has not been upgraded cannot answer for a shard whose replicas all have.
