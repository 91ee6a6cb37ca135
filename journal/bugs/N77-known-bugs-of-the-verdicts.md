# N77: The older known bugs of the planner's verdicts

Found by: a review of the documents, the journal and the audit's runs of 0.6.0, and a tester of the verdicts. All tries here are in virtual time. The audit's runs were not repeated.

| id | what | verdict |
| --- | --- | --- |
| K20, K59, K74 | Plain misses with only a marked notice | Partly fixed: [N30](N30-misses-with-no-alarm.md). With late counters no report shows the loss in time. |
| K21 | A jump gets no early `short` | Open: [N33](N33-first-short-of-a-jump.md). |
| K22 | A `short` that understates | The market's seeds 3000 to 3599 pass, 3096 among them. No fix was aimed at it, and seeds have other courses now. The rest is open: [N11c](N11c-size-at-full-power.md). |
| K23 | A wrong size after a restart or a falling award, and a late `restored` | Not tried apart from those 600 seeds. An `unconfirmed` after a jump did state 177% (N33). `restored` needs readings, so it is as late as the meters. |
| K24 | A late `short` when all units fail | Not reproduced. In 20 runs of 150 real units the alarm came within 2.6 s, and the `short` within 7.6. Ideal ones took 1.0 and 2.8 s. The late listing is [a choice](../decisions/untested.md). |
| K25 | A woken coordinator states other power than units were told | Not reproduced in 90 runs of 120 units, with one, two or all nodes paused for 4, 11 or 33 s, by the check of `AllocatedPowerTest`. |
| K28 | A marked notice though power stays off | Open. A target whose setpoints do not sum to it gets a marked notice at once if the pool has no alarm, whatever its own outlook (`Notices.tellOfSplits`, `TargetVerdicts.tellOfGap`). Its alarm follows by the deadline. That the audit saw just this is not shown, and no fix was tried. `MarkedNoticeTest.aTargetFarBeyondAllShardsGetsNone` is expected to fail. |
| K31 | Bounds too narrow after trips just before a target | Not reproduced in 200 runs of 20 units, of which 30% tripped 18 to 318 ms before one. Like `SizeBoundsTest`, they allowed 1% of the sold power. |
| K32 | False `met` or `short` at the margins | Not tried, but for [N49](N49-unasked-power-not-yet-read.md). For meters that read wrong and limits that rise, see [what no proof can see](../../docs/concepts/proof.md#what-it-cannot-see). |
| K33 | False alarms | Open. [N74](N74-frozen-meters-cost-proofs.md) and [N76](N76-alarm-at-the-first-target.md) remove some, and N30's second witness adds some. |
| K62 | `unknown_kw` in place of what units were told | Not tried. The log has each command, but not whether it left. |

| lead | verdict |
| --- | --- |
| Firm power by a normal curve | Fixed: [N75](N75-firm-power-of-few-units.md). |
| Live delivery seconds behind after a restart of all, on busy cores | Not tried. |
| One wild reading goes into live delivery | Not tried. A single one may be true, and none is replaced. |
| A marked notice's `kw` is the setpoints' gap | Open, with K28. |

**A test helper had lost its effect.** The lab's `Agents` took counters out of reports only in a form that planners no longer get. So its five kinds of agent were all the same. It works again, and its tests pass.
