# A second reading of changed checks

Each was read by someone who wrote neither the change nor the code under it.

## Changes that stand

| change | verdict |
| --- | --- |
| The tests that came with [the bound on overdrive](overdrive.md) | As strict or stricter. Six marks came off with limits and seeds unchanged. The two tests that were deleted were looser twins of tests that now pass. The rest of a paused shard may fail on no seed, where 12 of 40 could. Sleepers may pass a target by 3.3% of what was sold, where it was 7. |
| The marked tests of P57 and N53 in that change | They got new cases, since their former seeds pass. `noJumpBringsUnaskedPower` now stops at its first case, so it shows nothing of the other two. Ringing units are still held to no unasked power by the test of their overshoot. |
| The marks of P2e and M20 | Sound. Every other seed keeps its limit in a test that passes. The mark of P91 has no such twin, and hides its other seeds. |
| `ReadingRoomTest` no longer asks for strict order | Sound. No document promises that order, and it held up all of an identity's queries. What it guarded against was a large query that never gets in. The second new test shows that, with the former assertion. A passer that is itself slow still delays the large one, and no test bounds that. |
| `RenewedCertificateTest` was split into helpers | As strict. Both former cases make the same calls and assertions in the same order. Three cases were added. |
| The market's world holds a `short` of a target that has run out against the rest of its ramp | Sound. That is what the pool then owes, and the former check refused the true size. The same change took out its excuse for `unproved`. |
| Two cases of `LateVerdictTest` expect a `restored` after `unproved` | As strict. Both lists are still exact, and their scripted pool is proved by then. |
| `InTimePowerTest` asks a small pool to be covered after 180 s, and not 30 | Looser. It is the cost of offering no reversal that was not shown (N47). At 30 s the pool must still offer 90% of what it sold. |
| `StatedTimeInBandTest` holds seed 12 to its limit again | Stricter. That seed passes by a shift and not by a fix, and pools of 8 units now have the mark of M20. |
| The test of every split but seed 50 was deleted | Sound. Its twin has all 100 seeds at the same limit, and has lost its mark. |
| The script that showed L71 now empties the old node before it reads from it | Sound. It first asks that no node answers without the accepted targets, and keeps every later check. It does not ask that `status` names the node. |

## The gate's baseline

It was stored anew with the bound on overdrive. Against the one before, by family and on the same seeds:

| measure | all families | worse by over four standard errors |
| --- | --- | --- |
| delivered, % | 95.92 to 95.86 | `all-slow-sharp`, 89.3 to 81.5 |
| unasked power, % | 0.146 to 0.079 | none |
| unalarmed misses in a run | 0.008 to 0.010 | none |

**Not as strict.** The gate would have refused that change, and now takes the loss for normal. The fix is worth having for the other families, and its cost is recorded. But this family gained almost nothing: none of its ten runs had unasked power before, and only two overshot.
Since 0.6.0, earlier baselines also took in less `met`: 64 to 51% in `real-failovers`, 64 to 55% in `real-late-counters`, and 3 to 5 points in three other families.

## The node world's allowances

| allowance | verdict |
| --- | --- |
| With late meters, a marked notice in time stands in for an alarm | No promise states it: it is the open bug N30. It is still stricter than 0.6.0, which asked for no alarm at all in such a run. |
| An owner's energy may be 2.8 Wh outside its bounds | No promise stated it, and it was wider than its comment said: only up less down was then compared, so an error of any size passed if it was in both directions. It went with the fix of X24. |
| A unit that joins after a `short` may make it false | Too wide, and narrowed again. It had come to cover any unit's first power after any fault, but [the manual](../../docs/concepts/proof.md#what-it-cannot-see) excuses only limits that rise. It now covers units that the desk or a restore puts in service. None of 300 fresh seeds failed by that. |

## Made as strict as they were

| check | now | what failed |
| --- | --- | --- |
| `UnallocatedTargetTest` | It asks for the size again where the target is not on track. | [X26](../bugs/X26-a-doubt-hides-a-gap.md) |
| `FeedInLimitTest` | At most 9 s in doubt. A discharge failed that in one run of ten, by the agent's own random draws. It now holds the median of 41 agents to 9 s and all to 32 s, which a second reader finds looser. The marked test asks 9 s of all. | One case of four: [X27](../bugs/X27-a-late-site-meter-doubts-a-discharge.md) |
| The node world's `hasRoom` | The product's own, with a count for each simulated process. | Nothing |
| The audit's last word | `last-word` has the 9 s. `3l` keeps the manual's 31. | [X28](../bugs/X28-a-slow-last-word.md) |
| The audit's `paid` | `exact` has the 0.5%, beside the bounds. | See D2 in [the list](../../audit/promises.md). |

## Arguments that no fix is possible

| bug | verdict |
| --- | --- |
| [P1f](../bugs/P1f-commands-that-a-successor-missed.md) | Accepted. The two cases leave the same disks and the same reports, and `unknown_kw` is the tested bound. |
| [N33](../bugs/N33-first-short-of-a-jump.md) | Accepted for a sized `short` within 1.9 s, which is what its test asks. The twins part at 2 s, so they do not show that it must take 7. |
| [N53](../bugs/N53-small-lack-is-not-short.md) | Not shown. Its twins have silent units, and those of the marked test answer. |
| [P60](../bugs/P60-a-late-limit-of-zero.md) | Accepted: one supported home breaks the promise whatever it is told. The marked case is another, of plain lag in large areas, and for that the page has reasons but no proof. |

## The checks that changed after 0.7.0

This reading is of the differences from d09c1768 to 81a2219e, and ran no test. "Ordered" means that the plan to end the known wrong answers asked for the change.
That plan also made a figure of each miss that is truly told, each needless alarm, and each bound that is wide but true.

### Looser

| change | what can now pass |
| --- | --- |
| The gate's baseline was stored anew | On the same 870 runs, false alarms in `real-late-counters` went from 2.4 to 8.6%, and `met` in `blinks` from 89 to 64%. Seed 2 of `pool-silent` went from 1.0 to 4.5% of unasked power, which is not traced. Nine runs of 1,280 are over 3%. All that is now the norm. No family's delivery fell by over 0.7 points. |
| `ShortSizeTest` lets any 8 of 600 jumps lack an early `short` of the right size | Four more than before, and than were measured. [N33](../bugs/N33-first-short-of-a-jump.md) was to become a figure, with room for noise. Each still needs an alarm in time whose bounds hold the lack. |
| `UnalarmedMissTest` and the audit's `3s`, for the new promise C53 | The second was to run from the first readings that show a miss. The test waits for the slowest answering unit's reading of the deadline, and the promise now says so. The audit allows the slowest meter's lag, and so 5.5 s or more where it asked for 4. As before, any alarm of the pool counts. A thousand pools are only imitated, by long ticks. |
| The tests of a sign that has turned are gone from `NoticeRouteTest`, `FollowingTest`, the node world and the audit | Their removal was ordered, with the sign fixed. But a restore's table still turns it, as the manual says, and no world checks the notices after that. |

### Tightened after this reading

| check | what it let pass | now |
| --- | --- | --- |
| The node world's `FleetDesk.changeSign` | A pool that was once restored could change its sign for good. | It must be refused once the pool has taken a target since. |
| `UnrestJudgeTest`, of a new planner's noise | Any alarm between 3.5 and 7 s. | Those count towards its three false alarms. |
| The audit's C115, whose check `last-word` is gone | It went from broken to "unchecked" with no fix. | Its row says that it was withdrawn, and broken when last checked. `3l` still holds the manual's promise. |

### Ordered

| change | verdict |
| --- | --- |
| `StaysUsefulTest` and the audit wait 25 s for `restored`, and not 8. `LateVerdictTest` waits 26.5 s, and not 9. | Figures, which the manual gives. The seeds are the same. |
| `ShortSizeTest` asks for a `short` from three bands of lack, and not one | A figure, on the same 400 seeds. |
| `StatedTimeInBandTest` lets 8 units be 30% off, and not 4 | A figure. It now also holds the truth within the bounds, and the mean to 3%. |
| `BoundsTest` on a split, and `CountedEnergyTest` on coarse counters and on agents that state no lead | Figures of width: one command's energy, 15% for 1, and 22% for 15. The truth must still lie within the bounds. The test that was deleted has a twin with its scenario. |
| `SeriesTest` expects bounds around a settled figure | Wider and true. Each row is still exact. |
| `FeedInLimitTest` holds the median behind a late meter to 15 s | A figure. All 41 agents are now held to 32 s there, where one was. |
| `GridLimitsTest` judges a late limit from when it is confirmed | Ordered. That leaves out 55 s, in which another test still asks that the units are stopped. The node world takes exit status 1 of `limits` for success, and still holds the limit from its loading. |
| The SunSpec bench states that no load follows the meter | Ordered. Most of its tests so no longer run the default. `SurplusHeaterTest` and one case of `BusySiteTest` do, and that one allows 90% of doubt, where [77% was measured](../bugs/S32-a-heater-on-surplus.md). |
| The node world's `RecordChecker` excuses a wrong date | Ordered, and narrow: the row must be marked, and be off by just a clock's step. |
| `MovedUnitsTest` and the node world's `ControlRoom` go by a row's label of the time | Ordered. Both also ask that earlier rows stay out. |
| `PageTest` and the audit's C24 say "not known yet" | Ordered. |
| [The promises](../../docs/concepts/promises.md) | Two new assumptions, on `revert_ms` and `command_delay_ms`, and the new C53. All three were ordered, and nothing else promises less. |

### As strict, or stricter

| change | verdict |
| --- | --- |
| The marks of I74, M50, M51, N49, N106, S32 and X24 came off | Their limits and seeds are unchanged. |
| The node world's `NoticeChecker` wants an alarm after a marked notice | Stricter. The excuses for a sign that is changing are gone too. |
| Its `AlarmChecker` compares two episodes by their starts, and not their ids | As strict. The window is the same, and ids are no times after a clock that was ahead. |
| Its restore makes a pool anew of which nothing was saved | As strict. It takes the product's word for that, but `RecordChecker` still demands all that preceded the last whole backup. |
| `CountedEnergyTest` lets an owner be 1 to 2 Wh outside its bounds, and not 2 | Stricter. It is still an allowance, which the reference meter's noise is said to need. |
| `TestCluster`, `SunSpecAgentTest`, `RevokedSerialsTest`, `PacedUnitsTest`, `GrowthSeedsTest` | Stricter, by an assertion or a seed. |
| Seven ceilings are lower, and the gate fails a family that loses over 1.5 points | Stricter. Its noisy families have more seeds too. |
| New columns, format and release numbers and type names in expected values, and `PoolRestTest`'s filter | As strict. |
| The simulator and `rig/checker` | No kinder. Units may now keep a setpoint or take it late, and the former ones behave as they did. The checker excuses a reboot only for the new fault that causes one. The tests' own inverters state that a setpoint ends with its agent. |

## The checks that were eased for 0.7.0

These changed between 94d1a1ab and d09c1768. Only the baseline takes a breach for normal. The next two would hide a decline.

| change | verdict |
| --- | --- |
| The gate's baseline was stored four times | **Looser.** Each loss became the norm, as [above](#the-gates-baseline). It also accepts runs with over 3% of unasked power, which is a known breach and no figure. |
| The ceilings were not lowered after gains | **Looser in effect.** Ringing units could go from 9.2 to 70%, and a schedule's step from 5.8 to 42%, unseen. Those two are now 30 and 9, and the worst of ringing units has meanwhile risen to 19. |
| P1's `aFallToZeroAsCommandsTurnLateDoesNotPassIt` excuses power that is still falling | **Looser,** though rightly changed: late power is a miss, and the test asks that it is told, never rises by 3%, and reaches the band. But nothing bounds how much is late, which is about 5% of what was sold. The mark came off under the new measure. |
| `InTimePowerTest`: covered after 180 s, and one case not covered | Rightly changed. The product claims less. What it offers must still come in time, and a new case shows that pool covered once it has worked both ways. |
| `ExamLoadsTest`: no alarm, where it was no warning | Rightly changed. Each warning must be marked, all 50 targets must be `met`, and the loads may add no warning. |
| `FeedInLimitTest`: a limit for the median | Looser on width alone. Every second of every agent must still hold the truth within its doubt. |
| `ShortSizeTest` skipped four seeds of 600, and not one of 99 | Stricter. The first 99 kept their one exception, and the four had to give an alarm with true bounds. |
| The audit passes more repeated `short` notices | Rightly changed. Power must never have been in the band, and no later target may have been proposed. Such a `short` is true. |
| The audit compares bare notices by node, pool and time alone | Rightly changed. A bare one has nothing more to compare. The same excuse for copies with no size is gone. |
| The audit lets a fresh stream skip older notices | Rightly changed. The manual says that it starts 10 s back. A resumed stream must still be exact. |
| The node world excuses a wrong clock in the series | Stricter. Such runs were not checked at all. The row must be marked, and fit the clock's step. |
| It excuses `unknown` seconds between two coordinators | Looser, and no wrong answer. The record must show the change of coordinator. |
| It excuses commands of a node that was added to a starved cluster | Rightly changed. That node has no backlog, and only its own tokens are excused. |
| It excuses a test that a restore ended | Rightly changed. The product must say that it was stopped, and its load must still end. |

## The checks that changed from a405aadf to f6befed2

New test files were not read. The gate's baseline had not been stored anew by then.

### Looser

| change | what can now pass | what would make it as strict |
| --- | --- | --- |
| The gate's 16 `real-*` families start from known kinds (49f71097) | A decline in how a new cluster learns mixed hardware. On ten seeds of `real-tiny-pools` at cb42b622, the new start alone takes delivery from 97.0 to 98.6%, and seed 2 from 3.4 to 1.0% of unasked power. The stored baseline has 0.7% for that seed. Mean overshoot rises from 2.6 to 4.2%. `real-sharp` delivers the same. So a baseline from before says little about one from after. | Keep `real-tiny-pools` and `real-sharp` without known kinds, in `GateRun.of`. |
| The same change reaches `UnaskedPowerOfFamiliesTest` | Its case "slow homes are taken for weak" is now told how slow they are, so that fault can come back unseen. The seed passes without known kinds too. | Run that case with `Findings.NONE`. |
| `Program.BOOT_MILLIS` went from 60 to 150 s (81b8afbb) | It was raised for an agent's start. But `TripRule` uses it too, so a program may stay out for 150 s after a trip has ended. | Give that wait its own 60 s for a program. |
| The conformance rule `meter-age` excuses a meter that flickers (cbba8e32, 57d9f4d6) | An agent that dates every reading anew, if its noisy meter refreshes every 600 ms or sooner, and it states a short span or none. At 600 ms it was [refused 70% of the time](../bugs/S63-a-noisy-meter-broke-the-rule-meter-age.md), and now never is. The former rule refused right agents too, and slow meters still break this one. | Nothing in the reports tells the two apart, so a flicker alone should give "untested" and not "kept". |
| `ClusterDiagnosisTest` lost its cases for `dark` and `refusing` (74725d84) | The status could drop a `dark` alarm. `AttentionTest` raises only `short` and `at_risk`, and only `PageTest` shows `refusing`. | Run its test of a shortfall for all three causes. |
| [Promise 3](../../docs/concepts/promises.md) says "If none do" where it said "at the latest" (c2675ec7) | In its words only, an alarm may wait for readings that show a miss after all units have been read. `PlainMisses` still holds the former limit. The promise also gained an alarm that names the target. | Say "In any case". |

The new test of units that stop behind late counters leaves out the misses that no readings show. Two of those break the promise's last clause ([N30](../bugs/N30-misses-with-no-alarm.md)), and no marked test holds them.

### Justified by a change in the product

| change | verdict |
| --- | --- |
| The lab elects in 0.13 to 0.17 s after a kill, and in 0.6 to 0.9 s after a silence (1eb0c86e) | Both took 0.2 to 0.42 s, so a kill is now kinder and a silence harsher. Drills measured both. [The earlier trial](lab-gate.md#the-timing-of-elections) added three round trips after a kill, and this does not. No seeded test of the lab now has an election of 0.2 to 0.6 s. |
| The status, the metrics and the dashboard give a lack of reserve as advice, and leave out one dropout's alarm | The tests follow [the manual](../../docs/operating/monitoring.md#alarms-and-advice). The operator's notices and `/v1/alarms` still have every alarm. |
| `tidewell local` has larger pools, which sell less of their nameplate (74725d84) | That fleet is kinder, and the dashboard's figure of 593 quiet seconds in 600 is measured on it. The gate's and the drills' fleets are the same. |
| `OnlyTheLeaderEstimatesTest` lost three tests of followers' planners | They went with the feature. K16's former case passes without its mark, and the mark is on a successor that is four times slower. Its answer is `refused` where it was `unknown`, and it must still come within 3 s. |
| `TickLengthTest` expects 200 ms for large logs, and `QueryKeysTest` refuses `owner` on another query | Each value is still exact. |
| `PageTest` allows four polls before the data is stale, and not two | A pool's page needs a second poll. It must still look stale within the same 10 s. |

### As strict, or stricter

| change | verdict |
| --- | --- |
| Both marks of P3d came off | Their seeds and limits are unchanged, and a case was added. |
| `PlainMisses` counts from the first readings, and wants an alarm that names the target | Stricter. Its limit is never later than before. |
| Two cases of `RemotePoolWatchdogTest` have replicas that speak | As strict. Their former setup is now a test that wants a warning. |
| The node world's staff gives `vouch --damaged` to an empty founder | As strict. No checker excuses a loss after that word. |
| `LateLimitsTest` allows the command's own retry beside an unheard log (f6befed2) | As strict. A first attempt that was confirmed still fails, by its "1 changed". The limit is now truly late, and the answer must give the time that the agents state. The words "send it again" are no longer checked there. |
| The node world's restore may turn a pool's sign | Stricter. It closes a gap that the last reading found. |
| `CountedEnergyTest` | Its 1% is unchanged. But the product's margins were chosen to fit it, and the truth then lay outside the bounds in a seed of `CrowdedNodesTest`, which a647f517 mended. |
| The simulator's batteries and faults, `rig/checker` and the ceilings | Unchanged. |
| Moved Modbus tests, `UndoneFixesTest`, `PoolTriageTest`, and new wording or arguments elsewhere | As strict. |

Five of that reading's six findings are restored: `real-sharp` and `real-tiny-pools` start cold again, and with them `UnaskedPowerOfFamiliesTest`'s case; a trip's wait is 60 s; dark and refusing pools have a test; and promise 3 has its wording.
The rule `meter-age` has [its strength again](../bugs/S63-a-noisy-meter-broke-the-rule-meter-age.md). The gate passes against the baseline as it was, which is not stored anew.
