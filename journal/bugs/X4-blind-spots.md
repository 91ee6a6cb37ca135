# X4: What the audit could not see

Found by: the outside review of 0.4.0.

**Showed.** The audit passed 0.4.0 on the very promises that a true `vouch`, a used `repeat`, a waiting replica and a held setpoint broke.

**Cause.** It judged the raw streams, and not what an operator keeps. It judged only targets that were answered `accepted`, read epochs but no rows, and
read no log. Its faults had no single link, hung disk, change of `replicas`, lost site or second vouch, and its master never held or sent two values close together.

**Fix.** Notices are judged after repeats are dropped, by `seq`, for every target that took effect. The modes `links`, `outages` and `resize` have those faults.
[The list of promises](../../audit/promises.md) names each row's check.

**Test.** `python3 -m audit outages --seed 8109 --agents plain --tidewell PATH`, with the launcher of 8d23074:

| bug | check | what it saw |
| --- | --- | --- |
| L1 | `1a`, `4a`, `4b`, `reads` | 63 acceptances and 783 records were not in the record, and epochs were given out twice. |
| N2 | `3n`, `3j`, `standing` | No warning was left for 10 s of no power. |
| N3 | `3h`, `3j` | Two replicas had heartbeats, and warned of nothing for 30 s. |
| N10, N11 | `3i`, `3k` | An overtaken target was `short` by its whole size, while power was in its band. |
| I1 | `iec-order` | An older setpoint replaced a newer one, twice. |
| I2 | `iec-hold` | Ten repeats for a master that had died. |
| M7 | `4h` | 596 applied commands had no delivery. |

That run ends with 2, since the forked record also fails one of the audit's own requests.
`links --seed 8113` ends with 1: false `short` notices behind one cut link (`3i`), `restored` with no `seq` (`3m`), a refused setpoint that took effect (`iec-void`), and nodes that were ready on hung disks (`full`).

**Not taken.** The size of an `unconfirmed` is not judged, since the docs make it a bound. `3p` judges only pools with one log.

**Still blind.** Real power loss, separate machines and pools of more than a few hundred units, but with `remote`. Meters that freeze or read low. A lost pool, and a restore of schedules.

**Cost.** Three more modes, of five to eight minutes each.
