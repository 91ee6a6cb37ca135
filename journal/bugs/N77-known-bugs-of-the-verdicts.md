# N77: The older known bugs of the planner's verdicts

Found by: a review of the documents, the journal and the audit's runs of 0.6.0, and a tester of the verdicts. All tries here are in virtual time. The audit's runs were not repeated.

| id | what | verdict |
| --- | --- | --- |
| K20, K59, K74 | Plain misses with only a marked notice | Partly fixed: [N30](N30-misses-with-no-alarm.md). With late counters no report shows the loss in time. |
| K21 | A jump gets no early `short` | Open: [N33](N33-first-short-of-a-jump.md). |
| K22 | A `short` that understates | Seed 3096 is fixed: [N82](N82-a-short-too-small.md). The rest is open: [N11c](N11c-size-at-full-power.md). |
| K23 | A wrong size after a restart or a falling award, and a late `restored` | Beside an award a size was wrong: [N82](N82-a-short-too-small.md). The audit's case was not reproduced, and the market's world checks no size of an `unconfirmed`. One after a jump did state 177% (N33). `restored` needs readings, so it is as late as the meters. |
| K24 | A late `short` when all units fail | Not reproduced. In 20 runs of 150 real units the alarm came within 2.6 s, and the `short` within 7.6. Ideal ones took 1.0 and 2.8 s. The late listing is [a choice](../decisions/untested.md). |
| K25 | A woken coordinator states other power than units were told | Not reproduced in 90 runs of 120 units, with one, two or all nodes paused for 4, 11 or 33 s, by the check of `AllocatedPowerTest`. |
| K28 | A marked notice though power stays off | Fixed. A gap in a target's setpoints was marked at once, whatever its outlook. That notice now waits until the target is on track, or else its alarm comes at the last call (`MarkedNoticeTest.aTargetFarBeyondAllShardsGetsNone`, `UnallocatedTargetTest`). Under a long deadline it can now come after over 4 s. See also [N80](N80-a-mark-as-all-units-trip.md). |
| K31 | Bounds too narrow after trips just before a target | Not reproduced in 200 runs of 20 units, of which 30% tripped 18 to 318 ms before one. Like `SizeBoundsTest`, they allowed 1% of the sold power. |
| K32 | False `met` or `short` at the margins | 3,000 fresh seeds of the market had one false `short`, [N81](N81-a-first-load-spread-over-the-past.md), and no false `met`. For meters that read wrong and limits that rise, see [what no proof can see](../../docs/concepts/proof.md#what-it-cannot-see). |
| K33 | False alarms | Fewer by [P62](P62-false-alarms-of-tiny-pools.md), [N74](N74-frozen-meters-cost-proofs.md), [N76](N76-alarm-at-the-first-target.md) and [N84](N84-a-cloud-in-step-passed-for-silent.md). The rest is the price of [N30](N30-misses-with-no-alarm.md). |
| K62 | `unknown_kw` in place of what units were told | No fix is possible: [P1f](P1f-commands-that-a-successor-missed.md). |

| lead | verdict |
| --- | --- |
| Firm power by a normal curve | Fixed: [N75](N75-firm-power-of-few-units.md). |
| Live delivery seconds behind after a restart of all, on busy cores | Not tried. |
| One wild reading goes into live delivery | Not tried. A single one may be true, and none is replaced. |
| A marked notice's `kw` is the setpoints' gap | No fault: its cause says so, and promise 3 asks for it. |

**A test helper had lost its effect.** The lab's `Agents` took counters out of reports only in a form that planners no longer get. So its five kinds of agent were all the same. It works again, and its tests pass.

**Seeds that are left.** Seven of the market's seeds 50000 to 52999 failed. N81 to N83 mend three. In 50715 and 52076 a sound target's last word was `unproved`, which the check does not accept. A `restored` [now follows](N86-met-though-it-was-held-up.md).
In 51047 the check took a schedule's ripple for a target of 376 W that came back, and in 50732 an overshoot of 4.4 kW during a split.

Nine of the seeds 60000 to 62999 failed after those fixes. Four ended in `unproved`. In 62176, and by its words in 62092, the check took a late verdict for a repeat. In 61100 a `short` had the size of a ramp's step.
In 62329 one stated -43 kW for -15 after ten units had tripped, which is [N101](N101-a-short-three-times-too-large.md). The check now holds a size on a ramp against what is left of it, and 61100 passes.

In 61333 a miss was only `unproved`. Eleven of twelve units tripped 78 ms before a target of 808 W was due, whose band was 793 W. So it was missed by 15 W, and had a marked notice in time.
Had they tripped just after it was due, it would have been reached. That is no plain miss, for which alone an alarm is promised. The check asks for more, and is unchanged.

**Seen, and not traced.** In the node world an alarm ended and stood again (1000515411), one had two ids (1000505132), and a late `short` had false bounds (500003).
On starved nodes the audit saw live delivery 4.5 s behind with good quality, and a coordinator's own timer give a second id to an alarm that its followers already showed.
