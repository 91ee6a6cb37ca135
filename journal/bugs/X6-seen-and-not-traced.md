# X6: Breaches that fault runs showed before any test did (partly open)

Found by: the audit.

The first runs were on 01682744, with a load of 40 to 60 on 32 cores. In 0.6.0, `audit/promises.md` gives the commit and load of those from 12001 on.

| promise | run | what showed | what it was |
| --- | --- | --- | --- |
| A6 | `three-failures`, seed 9601 | A record of the last seconds was not in the settlement. | [X7](X7-late-records-counted-as-lost.md) |
| C19 | 8311 | With no majority after a jump, power passed zero by 24% of what was sold. | [P3d](P3d-holds-that-end-unevenly.md) |
| C11 | 8311, 8312 | Repeats of a warning paused for over 8 s. | [N3f](N3f-no-replica-and-only-heartbeats.md) |
| E2, B10, C14 | 8301, 8308, 8312 | After several restarts, targets were refused for up to a minute. | [L17](L17-refusals-after-restarts.md) |
| D13 | 8207, 8310 | The statement left out a part of the schedule while all nodes were down. | [M13b](M13b-schedule-in-an-outage.md) |
| D5 | 8311 | `requested_up_kwh` was 2.2% high. | [M14](M14-due-too-early.md) |
| D5 | 8513 | Requested energy was 1.1% high. | [M14b](M14b-due-before-a-revision.md) |
| D5 | 8704 | Requested energy seemed 1.05% low. | [M16b](M16b-an-age-that-was-written-late.md) |
| D5, D6, D18 | 8502, 8505, 8512 | PJM's scores seemed 0.12 low, requested energy 2.9% high, and shortfall 4% off. | [M16](M16-the-audits-own-figures.md) |
| D18 | 8303 | One modelled sample in a spike made PJM's scores 0.1 too high. | [M7b](M7b-time-in-band.md) |
| A9 | 8308, 8311, 8312 | 3 of 5,574 notices were not in the record. | [N15b](N15b-warnings-of-a-dropped-replica.md) |
| C2 | 8304, 8312 | 6 of 66,883 revisions of shards were a few kW off their share. | [P2f](P2f-a-share-beyond-the-target.md) |
| B9, C23 | 8303 | During an upgrade an older setpoint won, and a marked notice had no last word. | [I1c](I1c-order-through-an-old-station.md), [N14c](N14c-no-last-word-in-an-upgrade.md) |
| C14 | 8501, 8505, 8510, 8512 | Answers took 3.5 to 4.3 s. | [N19c](N19c-behind-other-handshakes.md) |
| E1 | 8312 | An orderly stop logged an error. | [I4c](I4c-error-at-a-stop.md) |
| C7 | 8510 | A `restored` named a target of 244 kW, while power was the schedule's 100 kW. | [N12f](N12f-restored-of-a-target-that-ran-out.md) |
| C8 | 8503 | During an upgrade, a `short` for an overtaken target that power held. | [N10k](N10k-short-of-the-release-before.md) |
| C11 | 8509 | No warning came for 4.7 s, as the last replica was killed. | [N3h](N3h-gap-until-the-lookout.md) |
| D13 | 8310 | A schedule alone stood at 94 of 100 kW. | [P4f](P4f-off-a-schedule-after-a-fall.md) |
| C19 | the lab | Two kills after a schedule's end strayed by 3.1% of what was sold. | [P3e](P3e-two-successors-in-a-wind-down.md) |
| C19 | the lab | A jump 9 s after a split overshot by up to 7%. | [P4](P4-overshoot-without-fault.md) |
| D15 | 8701 | 26 units that reported throughout were `silent` for the minute of their handover. | [M11c](M11c-a-minute-lost-in-a-split.md) |
| F1 | a tester's split | `status` said "30 of 30" units and "All is well" in a pool of 60. | [I10b](I10b-units-missing-in-a-split.md) |
| C27 | 8712, 8806 | Revisions in a new coordinator's first second stated up to 21 kW other than units were told. | [P1f](P1f-commands-that-a-successor-missed.md) |
| C9 | 8705 | During an upgrade, a `short` of 56 kW for a target that power had reached. | [N10k](N10k-short-of-the-release-before.md) |
| B10 | 8705 | Stations of 0.4.0 refused three valid setpoints. An absurd one followed each within 8 ms. | [I1b](I1b-setpoints-refused-with-no-fault.md), fixed since that release |
| C6 | testers' pools of one SunSpec unit | A `met` was false, with a battery that rests before it reverses. | [Its wait after a release was reported as zero](../decisions/second-source.md#figures) |
| D2, D6 | `resize`, 9003 | A pool was paid 1.7% too little upward, with no record lost. | [Two causes](../decisions/bounds.md#first-the-17), one of them the audit's own |
| E5 | `answers`, 10002 | At a round trip of 0.8 s, a target waited 2.2 s for its turn and was answered `unknown`. | Retries of the target before it stood in the queue, and the coordinator refused only one at each turn. Two revisions went first, at a round trip each. It now empties the queue before it revises (`AcceptingTargetsTest`). |
| B6 | `local`, 10019 | Commands seemed to come from a side with no majority, during a drain. | The check's fault. It cut off nodes 5 and 2, two of the replicas that the catalog wanted. Node 0's log shows that the voters were 0, 2 and 3 until after the election. The check now asks who votes. |
| D15 | 10003 | A unit that seemed to have reported was listed as silent. | [X10](X10-a-report-that-never-left.md) |
| C9, C24, C50, C54 | 10007, 10016, 10017, 10019, 10020 | A size of the wrong target, a mark during an alarm, two ids, and bounds that missed. | [One judge](../decisions/one-judge.md#mended-later) |
| D2 | `orders`, 11028 | True downward energy lay under its low bound, by 0.4 Wh for a pool and 0.06 Wh for an owner. | The pool's is [M19](M19-reversals-with-no-ramp.md): stated again, it is within its bounds. The owner's counters are exact, while the audit's truth was a sum of samples. It now takes each battery's energy. That run's samples cannot show whether this was all. |
| D6 | `schedule`, 11015 | A true shortfall of 0.028 kWh seemed to lie under its low bound of 0.040. | The check's fault. It took an epoch of the schedule alone for a target that stood for 10 s, which widened the next corridor. The truth was 0.071. |
| D18 | `moves`, 11008 | PJM's accuracy was stated as 0.82 for a true 0.77, within its bounds. | One of a window's eleven samples with power fell on the first spike of the run, and was modelled as 403 kW for a true 274. No record shows that, as in [M7b](M7b-time-in-band.md). |
| D80 | `rejoin`, 11029 | One `good` second lacked 118 kW. | Units had just fallen silent, as its available power shows. Its quality went by what the last survey presumed of silent units. It now also goes by what the count that makes the sum has just lost (`PlannerTest`). |
| none | `CountedEnergyTest`, seed 7 | A sound counter's records were bridged for minutes. | Its battery rested after a reboot, and the idle agent took a step that no setpoint explained for a coarse digit. Readings now explain one too (`CoarseCounterTest`). |
| none | a calm pool on busy cores | Followers' timers gave marked notices seconds early. | [One judge](../decisions/one-judge.md#mended-later) |
| C4 | the market's world, seeds 384, 478 and 931 | Two misses had no alarm, and a lapse had no warning for 5 s. | [N34](N34-three-ways-to-stay-quiet.md) |
| E11 | 12001, 12002, 12004, 12005 | After a failover, a unit's burst reached 6.7 commands. | A successor replayed only the last 16 s of a unit's commands, and so forgot an older debt. It came with [the leader's sole planner](../decisions/leader-only.md). It now replays all since the budget was last whole. |
| E61 | `starts`, 12017 | A second node of three was paused while a rested one warmed up. That one was up 3 s later, but no target was accepted for the 33 s of the pause. | The leader had dropped the stopped node after 0.4 s, so the paused one was one of two voters. Any restart has that window, and a warm-up makes it ten times as long. A node now warms up only if its pools have five replicas or more. |
| none | by hand | Deleting `syncs/` on all nodes after a crash lost accepted targets, with no warning. | Each log now [reports that as damage](../decisions/missing-and-slow-syncs.md). |
| none | 8704, 8706, 8711 | The audit's checks `3o`, `restated` and `1h` failed. | [X8](X8-three-checks-of-the-audit.md) |

## Not traced

None of these has a fix or a test.

| promise | run | what showed | what is known |
| --- | --- | --- | --- |
| check `3q` | `local`, 16030, on 99fb2a9d | A node marked a notice 12 s into a miss of 116 kW, and 1.3 s after another node's alarm. | The nodes were starved. That commit has the fix of [N201](N201-an-alarm-taken-back-with-no-readings.md), which therefore covers only a part. |
| none | `overload`, 16025, on d19b6500 | One node refused the pool with priority for 22 s, while another served a pool with none. | Each node orders only its own pools. |
| C50 | `changes`, 16017 | A pool had two alarm ids at once, and the critical `refusing` one is not in `alarms.csv`. | Its coordinator had lost office with no fault, on starved nodes. |
| E1 | `KilledBackupTest`, once | Two pools never delivered at the same time on a new day, after the restore of a split. | It did not repeat in 27 runs, 8 of them on the commit that failed, 20 with two runs on one core, and 3 with 87 targets each. The test needed the first pool's target of 10 s to last until the second delivered. It now asks whether each has delivered. That this was the cause is not shown, nor what would have taken over 10 s. |
| C10 | `answers`, 9004, and 8908 | Just after a restart of all, the warning for the epoch in force came up to 0.13 s late. | In 9004 the nodes had warned in time, but under an older epoch. The cores were busy. |
| E2, B10 | 8901 | 11 periods were refused away from faults, the first just after a restart of all. | The audit itself stalled for 1.6 s. It looks like [L17](L17-refusals-after-restarts.md). |
| C27 | `rejoin`, 9931 | One revision of 1,970 stated other power than units were told. | It seems to have been planned before a pause of 11 s. None of its commands reached a unit. |
| C11 | 8908, and two runs by hand | `restored` did not come for 14 s with ideal units. Just after a restart or a falling award, an `unconfirmed` had three times the true size, or the wrong sign. | The sign was not changed. See [L153](L153-a-sign-that-could-change.md) for the likely cause. |
| E11 | `upgrade`, 9005 | A unit got a burst of over 6 commands. | Its coordinator still ran 0.4.0. |
| C10 | 9008, 9013 | Over 10 s after `operator_silent`, power stood 3 to 4 kW past zero for 4 s, with no notice. | The last target was 1 kW. It looks like [P3](P3-stray-power.md). |
| C19 | drill `calm`, real, 9703 | Power overshot by 11.9% with no fault. | The simulator was up to 1.2 s behind. The run's files were not kept. |
| none | the market's world, seed 462 | Power seemed to return after `operator_silent`. | 0.5.0 passes that seed. It looks like [P19](P19-beyond-the-schedule.md). |
| none | `thousand-pools` | Two drills of three did not finish. | See [one judge](../decisions/one-judge.md). |
| D2, D6 | 11010, 11015, 11017, 11018, 12013, 12015, 13011, 13013 | Bounds were up to 48% too wide for energy, and 57% for a shortfall. | The truth lay within them. 5d42f7e7 states bounds as wide from the record of 12015. |
| C15 | `staged`, 11027 | Two sound nodes streamed an `unconfirmed` for `seq` 83 under epoch 29, which went to `seq` 87. | Since traced: [N72](N72-void-warning-is-recorded.md). |
| D18 | 14012 | PJM's accuracy was stated as 0.08 for a true 0.2, within bounds of 0 and 1. | The window had four samples with a target, and their stated power was within 5% of the truth. The statement had a fifth: two targets came at once, and the record dates the first 0.19 s earlier than the audit does, across that sample. Why is not known. |
| C24 | `rejoin`, 11005 | A marked notice came 0.24 s after one that a shard's setpoints were not known to be stored. | Power stayed off its target for 8 s more. |
| C50 | 11010, 11022 | One episode had two ids, 101 and 28 ms apart. | Since traced: [X41](X41-two-ids-from-a-held-up-coordinator.md). |
| E4 | `staged`, 11027 | With one slow disk of three, one target of 19 took 1.64 s to be accepted. | Since traced: [L58](L58-hand-over-of-a-slow-disk.md). |
| E2, B10, C14, C17 | 11023, 11024, 11026 to 11029 | Nine periods and ten setpoints were not accepted away from faults. Three answers took up to 3.7 s, and two heartbeats up to 1.6 s. | Seven audits ran on 12 cores, at a load of 90 to 185. But for 11024 the audit itself kept time. Earlier runs, with fewer audits on a machine about as busy, kept these, so a regression is not ruled out. On the same code with 8 cores, `staged` kept all its checks (11030). |
| C19 | `upgrade`, 11031 | Power passed a target of 479 kW by 8 kW. | The run kept every other check. It looks like [P3](P3-stray-power.md). |
| C17 | `local`, 11024 | The streams of notices and of verdicts differed in 21 notices. | The three that were printed are a starting node's warnings under epoch 0. |
| C55 | `local`, 11024 | Seven warnings of a coordinator had no alarm in time. | The nodes were starved, and the audit stalled for up to 0.4 s. |
| C53 | `thousand-pools` | Two misses in each run had no alarm, and pools overshot by 169 to 325%. | Reported by the authors. |
| C27 | `starts`, 12017 | One revision of 959 stated 343 kW, where units had been told at least 384. | Its coordinator had woken 0.5 s before, from a pause of 33 s, and had just given load to units that it took for silent. The revisions before and after it were right. |
| C11, F1 | `answers`, 12006 | All units failed without admitting it. The first `short` came after 10.2 s, and the check allows 10. | An unmarked `unconfirmed` came after 2.5 s. No unit of that pool has a current meter. On 5d42f7e7 the same seed took 9.4 s. |

## Fresh seeds that fail

The last searches of 0.8.0 mixed the node world's kinds of seeds.

| commit | node seeds | market seeds | failed |
| --- | --- | --- | --- |
| a405aadf | 227 | | [N178](N178-a-short-of-another-time.md) |
| with the fixes of N176 to N179 | 380 | | [P191](P191-a-shard-planned-blind.md), [N180](N180-a-lookout-trusted-a-starting-replica.md), [X46](X46-nobody-vouched-for-an-empty-founder.md) |
| 77cc933b | 353 | | [N181](N181-stray-power-that-joined-the-forecast.md) |
| 0d1a0e10 | 347 | | none |
| c2675ec7, and just before it | 141 | 500 | both of [N182](N182-a-load-proved-twice.md), in the market's world |
| 0740748d, less some commits of the same minutes | | 1,000 | market seed 8519 |
| 84d78b74 | 643 | | two of [N179](N179-a-spent-alarm-id.md), one of [N176](N176-fresh-seeds-with-false-bounds.md), and seeds 1005070105 and 1005070194 |
| 32abf83a | 324 | | seed 8100208, whose fall and doubt went to different accounts, as in 1005070194 |
| fbd7440b | | 500 | none |
| 18c182dd | 1,132 | 250 | [N104](N104-bounds-of-a-fleeting-target.md), [L250](L250-founded-twice-by-one-word.md), [N250](N250-a-slow-clock-and-a-long-deadline.md), and five of [X250](X250-checks-that-fresh-seeds-refuted.md), of which one then showed N250 too |
| 317bc529 | 546 | 123 | [N183](N183-a-replica-that-lacked-the-target-assured-it.md), and four of X250 |
| 757f1cec | 722 | 165 | seed 1009120067 of [M232](M232-a-prompt-counter-taken-for-late.md), and one of X250 |
| f703f631 | 1,824 | 454 | [R250](R250-a-backup-from-an-old-disk.md), two of [R251](R251-a-restore-beside-an-only-member.md), [N234](N234-commands-that-no-report-confirmed.md), and the three below |
| faee0f06 | 119 | 27 | none |

These three are open. Each replays on f703f631.

| seed | what showed | what is known |
| --- | --- | --- |
| 9130401 | After one shard was restored, two records of a unit were in `unmatched.csv`, and also in the settlement beside their commands. | The unit had been enrolled twice, and had heard no receipt since before the backup. Unmatched energy is stated apart from delivery. Which log stored the second copy was not traced. |
| 1009130366 | A restored pool had 2 replicas, where 3 had been confirmed. | One node was down during the restore, which warned of just that. The check does not know that warning. |
| market 9230289 | MicroRaft logged the error "no leadership transfer state" while a node was being replaced and another crashed. | Nothing else was wrong in that run. |

Seed 1005070105 was [a target that was given up and forgotten](N200-a-given-up-target-forgotten.md), and 1005070194 [a doubt that went to the wrong owner](M19-reversals-with-no-ramp.md#a-modelled-fall-that-went-past-zero).

Two more were faults of their checks:

| seed | what showed | cause | the check now |
| --- | --- | --- | --- |
| node 16, on 4e205881 | During a restore a `short` had both bounds at 16.6 kW, and 6.6 lacked. | The restore enrolled a unit of 10 kW after the notice, which the check allows for by that unit's first power. But it had taken the lost cluster's last command, 98 ms after the loss, for that. | Power within 3.5 s of a loss does not use that up. |
| market 8519 | `STAYS_OUT` of a target of -0.8 kW. | All nodes died, and power fell to zero. It came back to a schedule of -16.6 kW, and passed it by 0.7 kW for 0.4 s, which is 1.2% of the sold power. No revision followed the target. | A return from under half the schedule counts as a move to it, where power must stay beyond for 2 s. And the log must show that what is followed only falls. |

Seeds 1410138 and 1410150 are in [N176](N176-fresh-seeds-with-false-bounds.md#seen-once-and-not-replayed).

Two seeds of 0.8.0 broke `PAID`: 2001520107 and 4000000105. Both were [an owner's lone turn](M19-reversals-with-no-ramp.md#an-owners-lone-turn), and pass with its fix.
Seeds 2001410001 and 4000000080 broke `TRUE_NOTICES`. Their commits were not noted, and they pass on a405aadf.

Before this release's last fixes, 5 of 300 node seeds failed, from 600000 on. That is one in 60. After most of those fixes only 35 were run, from 700000 on, and one failed. A search of the market's world was ended before it had a result.

| check | seed | what showed | what is known |
| --- | --- | --- | --- |
| `NEVER_SILENT` | 2000600017, -600195 | A plain miss had only a marked notice, with exact meters. | Fixed: [N102](N102-a-doubt-newer-than-its-estimate.md). |
| `TRUE_NOTICES` | 600186 | A `short` had bounds far from zero, and power had touched its target. | Fixed: [N104](N104-bounds-of-a-fleeting-target.md). |
| `TRUE_NOTICES` | 600240 | One alarm had two ids. | It passes since [X41](X41-two-ids-from-a-held-up-coordinator.md). That this was its cause is not shown. |
| `SHEDS` | 1000600230 | A node that was being rested shed three stages of four, after 3 s under a backlog. | Not traced. |
| `PAID` | 1000700010 | An owner drew 1.4 Wh, and its lower bound was 2.4. | Not traced. It came after the fix of [X24](X24-an-owners-bounds.md), whose allowance would have let it pass. |
| `TRUE_NOTICES` | 710007, with a test forced | A node woke from a pause over a change of `offtake_positive`, and gave a notice by the former sign. | Fixed: [L153](L153-a-sign-that-could-change.md). |

On a46c8286, 6 of 3,039 seeds of the node world failed, from 100001 on. So did 3 of 1,500 of the market's world, from 2000 on. Each replays on that commit, and only the first has a fix and a test.

| check | seed | what showed | what is known |
| --- | --- | --- | --- |
| `RECORDED` | 100276 | A record of 2,179 ms got its receipt, and its row has 1,529 ms. | As a lost majority came back, reports of the unit's boot before came two minutes late. They passed for a reboot, so the open record stood in for the closed one. A boot that is under an older command now shows no loss, and the wait runs from when the record's boot was last heard (`OpenRecordsTest`). A straggler with no open record, after 15 s of silence, still passes for a reboot, but the closed record [then replaces the open one](M21-a-receipt-by-a-mark.md). |
| `FENCED` | 101923 | Units applied commands whose shard token was lower than one handled before. | Since traced: [L22](L22-lost-before-it-was-noted.md). |
| `BACKED_UP` | 100719 | The restore of a lost pool with shards failed for five minutes, on every node. | Since traced: [L26](L26-lost-in-a-move.md). |
| `DURABLE` | 101612 | An accepted target was not in a restored record. | Since traced: [X12](X12-known-faults-of-the-log.md). |
| `FLEET` | 102725 | A confirmed award of 27 kW down was listed as 0. | Since traced: [L20](L20-wrong-clock-at-a-start.md). |
| `PAID` | 103001 | A statement failed the check of its bounds. | True upward energy was 0.01 Wh over its high bound, of 96 Wh. |
| `RECOVERS` | market 244, 2634, 3065 | A marked notice seemed to be the last word on a sound pool. | The check's fault. Meters were late, and each target ended as `unproved` after 30 s, which the check does not read. |
| `TRUE_NOTICES` | market 3096 | A repeated `short` stated 149 kW, where at least 189 lacked. | Seven units had tripped, and one of two shards was out of reach. |
| C11, F1, F2 | `answers`, 13004 | As in 12006, no `short` came within 10 s, and units that never followed were not listed. | Nothing more. |
| C53 | 13005, 13016, 13017 | Power stayed 21 to 86 kW off four targets, with no alarm in time. | It may be [issue N30](../../docs/known-issues.md). But no run from 12001 to 12025 had it, so a regression is not ruled out. |
| D84 | `moves`, 13005 | With `resettle=true`, all five nodes gave another series than the one read before. On the first, the bounds of one second in 383 differed by 3 W. | That second lay 11 s before the end, so a late record may have come between the reads. That is not shown. |
| C50 | `local`, 13007 | One episode had two ids, 108 ms apart. | Since traced: [X41](X41-two-ids-from-a-held-up-coordinator.md). |
| C9 | `staged`, 13010 | A `short` gave 959 kW, and power lacked 2,340. | Its bounds were 785 to 3,915. The target was five times what was sold, and was answered `unknown`. |
| E4 | `staged`, 13010 | With one slow disk, one target of 18 took 1.56 s to be accepted. | Since traced: [L58](L58-hand-over-of-a-slow-disk.md). |
| `kept-over` | `changes`, 13012 | A unit that had moved and handed in its records was not commanded again while the check waited. | Since traced: [X12](X12-known-faults-of-the-log.md). |

## Grid limits

The audit has no check of these. Each area's true power was judged from the simulator's samples, by a script that shares nothing with the drill's checker. Like that, it allows 3%, or 10 W.

The drills are `grid-limits` with 6,000 real units in 100 areas, and six more faults: a pause, two partitions, an empty disk, an old disk, and a kill of all nodes.
The run by hand had 300 real units in two pools, and six areas. Units changed area and pool, all nodes were killed, and then a backup was restored on empty disks.

| run | commit | limits above zero | limits of zero |
| --- | --- | --- | --- |
| drill, 13101 | 3e028f32 | Kept. At most 92% was used. | **Broken.** One was passed for 6.0 s, by up to 30 W. |
| by hand, 13102 | 3e028f32 | Kept. They were passed for up to 2.6 s, when loaded or when a loaded unit joined the area. | **Broken.** One that was loaded 22 s ahead was passed for 7.4 s, by up to 124 W. One that began at once was passed until 17.2 s after it was confirmed, and later for 6.3 s, half of it after a loaded unit joined. |
| drill, 13101, after the fix in bee9955f | 0463b5f3 | Kept. In the first 3 s, one was passed by 50% and for 1.1 s. | Kept, and never passed. |
| drill, 13103, with 0.15 for the level of 0.2 | 0463b5f3 | Kept. In the first 4 s, some were passed by up to 110% and for up to 2.6 s. A drill loads its limits just before it starts. | Kept. One was passed for up to 2.9 s, by 93 W. |
| by hand, 13102, after the fix | 0463b5f3 | Kept. They were passed for up to 2.8 s. | **Broken.** The one loaded ahead was passed for 4.9 s, by up to 50 W. The other was passed until 17.3 s, and later for 4.4 s by 24 W. The manual now states this of a late limit. |

Of 31 tables, each was loaded whole or refused with its cause. `limits withdraw` with a reference that does not exist says `1 unchanged` and exits with 0, so a slip leaves the limit standing.

## Checks that were wrong

| check | run | what it asked | what it asks now |
| --- | --- | --- | --- |
| `upgrade` | 11004 | The `backup` of 0.5.0 exits with 2 on a later format. | With 1, as its manual says. |
| `logs` | 11019, 11022 | No word of a damaged shared file, though the audit had flipped a byte on that node. | None on any other node. |
| `live` | 11006 to 11008, 11013 | Live power is one that the whole pool had within 13 s. It failed in 17 seconds. Readings of different ages need not sum to such a power. | Each kind of unit is within its own meter's lag. Those four histories lack the figures for that, so their live power is not judged. |
| `listed` | 11005 to 11007, 11010, 11011 | A move is listed as a retirement. | As a change of `pool`, in both pools. Those histories keep that. |
| `orders` | 11011 | An order is listed under the column `action`. It is `state`. | Each has one row. |
| `tested` | 11010 | The failed phase is named after the word `FAILED`. It comes before. | That phase is named, and no other. |
| `alarmed` | 12007 | An alarm whose end was never told ends with the next id. A node had ended that next one, and gone back to the first. | The same, unless that very node goes back. |
| `ordered` | 12010 | `stopped_s` is within 1 s of four stops' length. It was 74 for 75.6. | It is exactly the seconds whose middle lay under a stop, which were 74. |
| `syncs` | 12016 | Dispatch resumes once the one whole replica is back. With damage on a majority it waits, as the manual says. | It resumes after the manual's step, a restart of the damaged nodes. |

## While the bugs of 0.8.0 were mended

| seed | commit | what broke | what is known |
| --- | --- | --- | --- |
| 1000000014 | 64e9b15c4 | A target of a pool of about ten units was missed by 12%, with only a marked notice. | Five units had tripped 1.4 s before it was due, and it is traced as [O404](O404-reached-by-held-power.md). |

## Two seeds of the whole nodes, after 0.8.0

Both broke a check on one build between releases, and later changes drew other runs from those seeds. No mend of either is known.

| seed | what it showed |
| --- | --- |
| 47 | An owner's unit charged 18.617 Wh, and its upper bound was 18.545. It had tripped once, and its agent was later stopped and started for another pool. The run first appeared with [K400](K400-an-heir-with-no-leader.md) or [X328](X328-exchanged-units-are-made-up.md), whose messages shift a run and which touch no statement. |
| 61 | A `short` bounded the lack by 8,641 W, where 9,097 W lacked. It came 11 s after the target was due, while replicas moved and a shard's leader stood still. It failed before those two changes as well. |
