# Bugs

A page for each: how it showed, its cause, the fix, what failed, the test and the cost. An id that ends in a letter was found while the fix of that number was tested.

## Bugs of 0.4.0

### The log and the catalog

- [L1: A true vouch lost accepted targets](L1-true-vouch.md)
- [L1b: A true word for a disk founded a pool a second time](L1b-word-for-a-copy.md)
- [L1c: A voter that was given up could merge back through 0.4.0](L1c-given-up-among-releases.md)
- [L1d: Giving voters up lost entries that a running voter held](L1d-voter-that-had-not-answered.md)
- [L1e: A late answer made a dead replica seem back, and entries were lost](L1e-late-answer.md)
- [L2: A group that grew from one replica led alone](L2-grown-from-one.md)
- [L2b: A sole voter waited for ever for a former member](L2b-caller-that-left.md)
- [L2c: A drained founder on an old disk led alone while the others ran](L2c-drained-founder.md)
- [L2d: The former home of an only replica leads alone on an old disk](L2d-former-home-on-an-old-disk.md)
- [L3: A pool that grew to five accepted targets with three dead](L3-two-of-five.md)
- [L4: A node of the old cluster overwrote a restored one](L4-old-node-after-restore.md)
- [L5: One death during a move stopped all mending](L5-death-during-a-move.md)
- [L5b: A pool that shrank to one replica never let its only voter go](L5b-only-voter-leaves.md)
- [L5c: Draining all nodes of a pool at once never ended](L5c-all-replicas-leave.md)
- [L6: An empty disk never rejoined once the other founders were replaced](L6-empty-disk.md)
- [L7: Losing one site during a move stopped the pool](L7-site-lost-in-a-move.md)
- [L8: vouch refused the deadlock that it is for](L8-vouch-refused.md)
- [L9: A pool or shard that was placed on a dead node never started](L9-never-founded.md)
- [L10: A replica was released before its removal was committed](L10-early-release.md)
- [L11: Each new leader of the catalog began the three minutes anew](L11-dead-clock.md)
- [L12: A cut-off node listed old pools, and a new pool got 404](L12-current-listings.md)
- [L13: A majority on sound disks had no coordinator](L13-majority-without-a-coordinator.md)
- [L13b: Two histories of the catalog were merged](L13b-two-histories.md)
- [L13c: The rebuild never began if the node that knew more started late](L13c-rebuild-never-began.md)
- [L13d: A former member's log broke the rebuilt catalog](L13d-former-members-log.md)
- [L13e: Members on old disks confirmed changes while a node that knew more was silent](L13e-changes-on-old-disks.md)
- [L13f: Two sound disks of three wait for a full one (open)](L13f-two-full-disks.md)
- [L13g: An old catalog was changed and backed up before a pool's log was heard](L13g-only-a-log-knows-more.md)
- [L13h: After a power cut, the catalog and a damaged log waited for each other](L13h-damaged-log-after-a-blackout.md)
- [L13i: An old catalog that lacked a whole pool was changed and backed up](L13i-pool-on-no-list.md)
- [L13j: An old catalog overlooked a log that had moved](L13j-log-that-had-moved.md)
- [L13k: A leftover log held up all changes after a restart of all](L13k-leftover-log.md)
- [L14: A returning node behind a slow link got the same data again and again](L14-narrow-link.md)
- [L14b: A snapshot on a slow link was begun anew for ever](L14b-a-snapshot-begun-anew.md)
- [L15: A start that hung](L15-start-that-hung.md)
- [L16: Bytes of a failed sync were believed by the next process](L16-failed-sync.md)
- [L17: Targets were refused for up to a minute after several nodes restarted](L17-refusals-after-restarts.md)
- [L18: A change that its client had given up undid later ones](L18-overtaken-change.md)
- [L18b: A change that lay in its client's link undid a later one](L18b-held-in-the-clients-link.md)
- [L18c: A held change undid a later one that had changed nothing](L18c-forgotten-with-its-leader.md)
- [L19: A confirmed change was not followed by a pool that was cut off](L19-confirmed-and-not-followed.md)
- [L19b: A unit on a move was suspended or sold without its old pool](L19b-unit-on-a-move.md)
- [L19c: A sale was refused while units were enrolled one by one](L19c-sale-in-a-busy-pool.md)
- [L19d: A moving unit's rating was lowered without its old pool](L19d-rating-of-a-moving-unit.md)
- [L19e: The repeat of a change of sign was confirmed while a node lacked it](L19e-repeat-of-a-change-of-sign.md)
- [L19f: A rating that its pool had missed was confirmed once the unit was on a move](L19f-repeat-for-a-moving-unit.md)
- [L19g: A node on an old disk took setpoints with the wrong sign, or for the wrong pool](L19g-sign-on-an-old-disk.md)

### Notices and verdicts

- [N1: One report of one unit stopped every replica of its pool](N1-one-report.md)
- [N2: `repeat` numbers were used again](N2-repeats.md)
- [N2b: An alarm was dropped as the copy of a marked notice](N2b-marked-and-alarm.md)
- [N2c: "The schedule is not followed" had the key of a verdict](N2c-schedule-and-verdict.md)
- [N3: Replicas that were behind warned of nothing](N3-blind-replicas.md)
- [N3b: A waiting replica's first warning came late](N3b-first-warning.md)
- [N3c: An old `met` ended the warning of a replica that was behind](N3c-old-met.md)
- [N3d: An old target's verdict put off the warning of a lapse](N3d-old-verdict-hid-a-lapse.md)
- [N3e: A restarted coordinator said `restored` far off the target](N3e-target-that-seemed-young.md)
- [N3f: With no replica running, the other nodes streamed only heartbeats](N3f-no-replica-and-only-heartbeats.md)
- [N3g: `met` for power that came after the deadline](N3g-met-after-the-deadline.md)
- [N3h: When the last replica was lost, warnings paused for longer than a deadline](N3h-gap-until-the-lookout.md)
- [N3i: A lookout's alarm could have the key of a replica's](N3i-key-of-the-lookout.md)
- [N3j: After a change of the band, a standing target was judged by the old one](N3j-a-standing-target-kept-its-band.md)
- [N3k: After a deadline was lowered, a node's own warnings kept the old one](N3k-lowered-deadline.md)
- [N4: A schedule that ran alone was not watched](N4-schedule-alone.md)
- [N5: A split took a standing target to zero](N5-split-under-a-target.md)
- [N6: Raising `keep_target_ms` brought a target back](N6-run-out.md)
- [N6b: A target that ran out with no revision could come back](N6b-run-out-unlogged.md)
- [N6c: A target that had run out on arrival was answered `accepted`](N6c-run-out-on-arrival.md)
- [N7: A coarse meter that froze gave false `met` and silent misses](N7-frozen-coarse-meter.md)
- [N7b: A frozen reading could bear itself out](N7b-borne-out-by-itself.md)
- [N8: `met` was said on a prediction](N8-predicted-met.md)
- [N9: Meters that began to read 5% low gave a lasting false `met`](N9-meters-read-low.md)
- [N9b: Low meters still gave a false `met` while units were on the move](N9b-low-meters-on-moving-units.md)
- [N9c: Meters that began to read 5% high gave a false `met`](N9c-meters-read-high.md)
- [N10 to N12: What the replicas made of the planner's word](N10-roles.md)
- [N10: The planner said `short` without proof](N10-short-by-bounds.md)
- [N10b: False `short` from units that no shard counted](N10b-short-with-shards.md)
- [N10c: Notices of a target that is cut to its award](N10c-awards.md)
- [N10d: A follower raised an alarm ahead of a sound coordinator](N10d-follower-spoke-first.md)
- [N10e: A test expected a `short` that readings could not prove](N10e-a-short-by-chance.md)
- [N10f: `short` for a target that was reached once limits rose](N10f-limits-that-rise.md)
- [N10g: Two false `short`s of what the pool itself gives up](N10g-short-of-what-is-given-up.md)
- [N10h: Reached targets were `short` by a proof that covered none of their time](N10h-short-from-no-bounds.md)
- [N10i: `short` for a target that was reached as it fell due](N10i-reached-as-it-fell-due.md)
- [N10j: No `short` for 15 s after a shard's failover](N10j-no-short-after-a-shards-failover.md)
- [N10k: In an upgrade, an overtaken target got a false `short` (partly open)](N10k-short-of-the-release-before.md)
- [N10l: With a long deadline, targets that power had reached were called `short`](N10l-deadlines-longer-than-a-proof.md)
- [N10m: Doubts of a few kW silenced the `short` for a cut to the award](N10m-a-cut-silenced-by-doubts.md)
- [N11: A notice gave as little as 1% of the lack](N11-size-of-a-notice.md)
- [N11b: Notices that gave a fraction of the lack](N11b-sizes-that-understate.md)
- [N11c: A `short` for a target beyond all units was too small (partly open)](N11c-size-at-full-power.md)
- [N11d: Under a long deadline, a `short` gave several times the lack](N11d-size-under-a-long-deadline.md)
- [N12: `restored` comes late, or never, on late meters](N12-restored-on-late-meters.md)
- [N12b: A pool whose units had all tripped only awaited meters](N12b-marked-in-a-blackout.md)
- [N12c: `restored` came seconds into a new fault](N12c-restored-into-a-fault.md)
- [N12d: A follower that woke said `restored` in a new fault](N12d-restored-on-waking.md)
- [N12e: A wrong energy counter held `restored` back for ever](N12e-wrong-counters.md)
- [N12f: A `restored` named a target that had run out](N12f-restored-of-a-target-that-ran-out.md)
- [N12g: A target of zero that ran out during a plan was never wound down](N12g-run-out-while-planning.md)
- [N13: `accepted` came before a shard had stored its setpoints](N13-accepted-waits.md)
- [N13b: A planned handover answered `unknown` at once](N13b-unknown-at-a-handover.md)
- [N13c: After a restart, a target that a shard never stored was `accepted` on a retry](N13c-accepted-after-a-restart.md)
- [N14: "Was sent before" was false, and not in the record](N14-reminders.md)
- [N14b: The record showed marked notices as alarms](N14b-marked-in-the-record.md)
- [N14c: A marked notice got no last word during an upgrade](N14c-no-last-word-in-an-upgrade.md)
- [N14d: A replica of 0.4.0 that was never heard counted as upgraded](N14d-unheard-replica-counted-as-upgraded.md)
- [N15: Notices that were owed waited for a new target](N15-owed-notices.md)
- [N15b: A replica that was moved away took its last warnings with it](N15b-warnings-of-a-dropped-replica.md)
- [N16: One unit with a wrong epoch made every target `unconfirmed`](N16-false-epoch.md)
- [N17: After a restore the planner confused neighbouring revisions](N17-stamps.md)
- [N18: A standing target grew a full record](N18-full-record.md)
- [N18b: With no majority, setpoints lasted for up to 13 s](N18b-baseline-in-ten-seconds.md)
- [N19: Late answers, `unknown` on a one-way cut, and bursts](N19-answers-and-bursts.md)
- [N19b: A cut-off node with no replica of the pool answered `unknown`](N19b-cut-off-without-a-replica.md)
- [N19c: A request on a new connection waited behind other clients' handshakes](N19c-behind-other-handshakes.md)
- [N19d: A target was refused for a restart that was long over](N19d-restarted-long-ago.md)
- [N20: Slow links, a target's age, and a suspend (partly open)](N20-slow-links-age-suspend.md)
- [N20b: A pipelined target with part of a request behind it looked new](N20b-part-of-a-request-behind.md)
- [N21: One cut link took a shard out, and splits closed makers' connections](N21-one-cut-link.md)
- [N22: A refused target cancelled the accepted one before it](N22-overtaken-by-nothing.md)
- [N22b: Under a schedule, a late overtaken target was still wiped out](N22b-taken-up-under-a-schedule.md)
- [N23: Meters were awaited for a target that no fleet could meet](N23-meters-awaited-after-a-short.md)
- [N24: After a cut of the deadline, an older target went unobserved](N24-unwatched-after-a-lower-deadline.md)
- [N25: A cut target was still `short` after it had run out](N25-cut-of-a-target-that-ran-out.md)
- [N25b: A cut of the keep could bring a false `restored`](N25b-restored-at-a-cut-of-the-keep.md)
- [N26: `operator_silent` was lost with a coordinator](N26-silence-lost-with-a-coordinator.md)
- [N27: The followed part of a cut target was never judged](N27-followed-part-of-a-cut-target.md)
- [N27b: A cut was counted twice if its award grew after the deadline](N27b-cut-counted-twice.md)
- [N27c: A successor doubted cut targets anew, and some were never judged](N27c-cuts-judged-anew-or-never.md)
- [N28: A restart of all nodes ended a target as if the operator were silent (partly open)](N28-false-silence-after-a-restart.md)
- [N29: A lost proposal lent its due time to a later target](N29-due-time-of-a-lost-proposal.md)
- [N30: Some misses get no alarm](N30-misses-with-no-alarm.md)
- [N31: A repeated `short` could be too small](N31-size-of-a-repeated-short.md)
- [N33: The first `short` of a jump can be too small in a pool with shards](N33-first-short-of-a-jump.md)
- [N34: Three ways in which the judge took one fact for another](N34-three-ways-to-stay-quiet.md)

### Power

- [P1: The substitute wave overshot by a quarter](P1-substitute-wave.md)
- [P1b: An allocation was not what units were told](P1b-allocated-and-told.md)
- [P1c: A revision left out orders of silent units](P1c-orders-of-silent-units.md)
- [P1d: Standing orders drove power past a fall](P1d-standing-orders-in-a-fall.md)
- [P1e: A change of a unit's row made the planner forget its load](P1e-amended-units.md)
- [P1f: A successor misstated commands that it had missed](P1f-commands-that-a-successor-missed.md)
- [P2: Shards delivered the same power twice](P2-same-power-twice.md)
- [P2b: Shards kept shares that cancelled each other](P2b-shares-that-cancel.md)
- [P2c: Load was handed over while slow units still carried it](P2c-load-that-lingers.md)
- [P2d: A log went on delivering load that had gone to another](P2d-a-share-that-has-moved.md)
- [P2e: A split stopped its parent's opposed loads all at once](P2e-the-last-units-of-a-parent.md)
- [P2f: A shard's revision did not add up within its pool's band](P2f-a-share-beyond-the-target.md)
- [P2g: A successor gave a split's parent its load back](P2g-a-successor-in-a-split.md)
- [P2h: An heir that was back took load that its parent still delivered (partly open as P2)](P2h-an-heir-that-comes-back.md)
- [P2i: If the operator fell silent during a split, power fell ahead of its ramp](P2i-a-split-during-the-ramp.md)
- [P3: Power strayed as a pool wound down](P3-stray-power.md)
- [P3b: A drill exported its record while the pool still wound down](P3b-export-before-rest.md)
- [P3c: Power strayed after a schedule had ended](P3c-end-of-a-schedule.md)
- [P3d: With no majority after a jump, power strayed as setpoints ran out (now a figure)](P3d-holds-that-end-unevenly.md)
- [P3e: Power strayed when a second coordinator was lost in a wind-down (now a figure)](P3e-two-successors-in-a-wind-down.md)
- [P4: Overshoot with no fault, and beyond the award (now a figure)](P4-overshoot-without-fault.md)
- [P4b: Units that follow again came on top of their substitutes](P4b-units-that-follow-again.md)
- [P4c: A pool stayed well short of its award after a reversal (now a figure)](P4c-short-of-the-award.md)
- [P4d: Units that follow again during a reversal overshoot (now a figure)](P4d-following-again-in-a-reversal.md)
- [P4e: A small real pool misses targets at which the signal turns (now a figure)](P4e-targets-at-a-turn.md)
- [P4f: A small pool is off its schedule after the last target is ramped down (now a figure)](P4f-off-a-schedule-after-a-fall.md)
- [P4g: Units with no lag overshoot a pool's first large move (now a figure)](P4g-units-with-no-lag.md)
- [P23: A tripped maker is covered a little late (now a figure)](P23-a-late-cover.md)
- [P22: With the shortest fence, a failover can leave the corridor](P22-the-shortest-fence.md)
- [P5: A meter's lag of over 10 s was accepted and cut](P5-very-late-meters.md)
- [P6: `covered` and the power in time offered power that was not there](P6-power-in-time.md)
- [P6b: Trial loads made a pool of sleepers stray at a target of zero](P6b-sleepers-strayed-at-zero.md)
- [P6c: A sound, idle pool is `uncovered` until it has had targets](P6c-idle-pool-uncovered.md)
- [P6d: Sleepers overshot a small target as they woke](P6d-sleepers-overshot-a-small-target.md)
- [P6e: Other pools of sleepers still overshoot a small target (now a figure)](P6e-other-sleepers-overshoot.md)
- [P7: The list of troubles named sound units, and missed broken ones](P7-troubles.md)
- [P7b: A sound unit was listed on its way to a higher setpoint](P7b-listed-on-its-way.md)
- [P7c: Sound units were still listed as not following](P7c-listed-on-one-reading.md)
- [P7d: Units that never follow, and are never listed](P7d-never-listed.md)
- [P7e: Two ways in which a sound unit was taken to have failed](P7e-sound-units-failed.md)
- [P7f: Test loads cost notices (now a figure)](P7f-test-loads-cost-notices.md)
- [P7g: A maker that never followed went unnamed](P7g-a-dead-maker-unnamed.md)
- [P8: One log was given more units than it could steer](P8-size-of-one-log.md)
- [P9: False reports drew a setpoint of four times the nameplate](P9-claimed-setpoint.md)
- [P9b: A weak unit got a setpoint beyond its rating](P9b-setpoints-of-weak-units.md)
- [P18: A retired unit got a second zero](P18-a-second-zero-for-a-retired-unit.md)
- [P19: Power can pass the schedule after the operator falls silent (now a figure)](P19-beyond-the-schedule.md)
- [P21: A pool of sleepers offers more than comes in time](P21-sleepers-are-overrated.md)
- [P1g: A pool overshoots when all its reports are nearly 4 s late](P1g-reports-at-the-edge-of-silence.md)
- [P24: A strained successor took its units for silent](P24-thinned-reports-at-a-takeover.md)
- [P24b: A successor took late reports for fresh ones](P24b-late-reports-at-a-takeover.md)

### Money

- [M1: A checkpoint lowered what is paid](M1-one-stream.md)
- [M1b: With all commands late, the fix of M1 paid less than before](M1b-all-commands-late.md)
- [M1d: A lost record was taken off for too long while all commands were late](M1d-a-lost-record-among-late-commands.md)
- [M1e: Prompt commands under a wide fence were placed 1.5 s late](M1e-wide-fence-prompt-commands.md)
- [M2: Energy was paid that no meter showed](M2-no-invented-energy.md)
- [M2b: A watt-hour beyond the ratings was paid for each record and each fall](M2b-a-digit-for-each-record.md)
- [M2c: Units that had not followed were taken for slow, and paid for a long fall](M2c-taken-for-slow.md)
- [M3: Records that got their receipt vanished if the unit had a new slot](M3-former-slot.md)
- [M3b: A record was stored but not paid after both a restore and a new slot](M3b-new-slot-and-restore.md)
- [M3c: A unit that stayed linked was never told its new slot](M3c-new-slot-never-told.md)
- [M3d: A unit that was told its former slot again had its records stored there](M3d-told-its-former-slot.md)
- [M3e: Under a standing target of zero, a unit that is told its former slot lost records](M3e-two-slots-under-a-target-of-zero.md)
- [M3f: In a pool's first split, a unit that is told its former slot lost records](M3f-two-slots-in-a-first-split.md)
- [M3g: A unit that was enrolled again could stay unheard for a whole cut](M3g-told-its-former-slot-for-a-whole-cut.md)
- [M3h: A retired slot that had changed shards took a later slot's records](M3h-a-retired-slot-that-changes-shards.md)
- [M3i: A record never got past a slot that its unit had not used](M3i-a-slot-that-was-never-used.md)
- [M4: A seal just after a restart paid a future owner](M4-no-format-one.md)
- [M4b: A replica of 0.4.0 that was down was taken for upgraded](M4b-down-and-taken-for-upgraded.md)
- [M5: After a move, the new pool billed the old pool's deliveries, or dropped them](M5-journal-knows-its-pool.md)
- [M6: Giving one unit another maker cut off its old maker's other units](M6-change-of-maker.md)
- [M6b: A former maker's records were not stored after a split, a restore or a new slot](M6b-former-maker-after-a-split.md)
- [M6c: A maker that got a unit back lost the records of its earlier time](M6c-given-back.md)
- [M6d: A maker that had a unit twice could still lose the records of its first time](M6d-given-back-across-logs.md)
- [M6e: A maker that got a unit back in a new slot lost the records of its first time](M6e-maker-back-in-a-new-slot.md)
- [M7: A record had no time, a gap no meter, and a trip lost the open record](M7-counters.md)
- [M7b: The stated time in band is off the truth](M7b-time-in-band.md)
- [M7c: A trip lost what the unit had counted, and the pool had not stored](M7c-notes.md)
- [M7d: A note on slow flash held up commands and the end of a hold](M7d-slow-flash.md)
- [M7e: An old note took the place of a newer report](M7e-older-note.md)
- [M7f: A simulated agent read its energy counter at the wrong time](M7f-a-counter-read-out-of-time.md)
- [M8: Under a schedule, owners' energy was far from the pool's](M8-owners-under-a-schedule.md)
- [M9: Under a schedule, missing records were paid as delivery](M9-missing-records.md)
- [M10: Later settings rewrote earlier quarters](M10-settings-of-their-time.md)
- [M10b: A target was requested for longer than it was kept, or for less](M10b-run-out-with-no-revision.md)
- [M10c: A change of the keep, dated by a wrong clock, cut requests that it never touched](M10c-keep-and-wrong-clocks.md)
- [M11: Paid availability was lost, misplaced or too high](M11-availability.md)
- [M11b: In an upgrade, a minute of availability can go to the wrong owner](M11b-owner-of-a-minute-in-an-upgrade.md)
- [M11c: A split cost units a minute of availability](M11c-a-minute-lost-in-a-split.md)
- [M11d: After a split under a target of zero, the last shard kept no availability](M11d-an-heir-under-a-target-of-zero.md)
- [M11e: 0.4.0 leaves out the minute of a handover (open)](M11e-a-split-during-an-upgrade.md)
- [M12: Owners' delivered energy was called what is paid](M12-dividing-the-pay.md)
- [M13: The statement threw after the clocks stepped back under a schedule](M13-clock-step.md)
- [M13b: An outage dropped out of the stated schedule](M13b-schedule-in-an-outage.md)
- [M13c: Clocks that stepped ahead and back doubled the stated schedule](M13c-outage-by-a-wrong-clock.md)
- [M14: A forwarded target was recorded as due too early](M14-due-too-early.md)
- [M14b: A target that came late was requested only from its predecessor's last change](M14b-due-before-a-revision.md)
- [M15: A new time for a planned sale was dropped, and the wrong owner was paid](M15-time-of-a-sale.md)
- [M15b: Today's listing left a former owner in a restored fleet](M15b-owners-in-a-listing.md)
- [M15c: A retirement undid the changes of a unit's owner and ratings](M15c-changes-of-a-retired-unit.md)
- [M15d: A table changed the seller unseen, or still dropped a sale's new time](M15d-sellers-in-a-table.md)
- [M15e: A `former_owner` with no time was passed over in silence](M15e-seller-passed-over.md)
- [M16: The audit misjudged shortfall, PJM's scores and requested energy](M16-the-audits-own-figures.md)
- [M16b: The audit held its own delay against a target's date](M16b-an-age-that-was-written-late.md)
- [M17: Today's statement booked the future as shortfall](M17-requested-in-the-future.md)
- [M18: Late commands and agents without counters](M18-late-commands-without-counters.md)
- [M19: A few batteries that reverse in an instant delivered more than a statement's high bound](M19-reversals-with-no-ramp.md)
- [M20: A small pool's time in band was stated 5% too low (partly open)](M20-time-in-band-of-a-small-pool.md)
- [M3j: A deposed leader had a new slot's records stored under the former one too](M3j-passed-back-by-a-deposed-leader.md)
- [M3k: Under a target that had run out, a unit applied commands out of order](M3k-a-new-slot-under-a-target-that-ran-out.md)

### Backup, restore and queries

- [R1: `backup` ruined a good backup under retention](R1-retention.md)
- [R1b: Retention cut down a first segment that had no time](R1b-undated-segment.md)
- [R2: A restore lost awards, schedules, moved units and retirements](R2-whole-fleet.md)
- [R3: After a restore, a pool that was split gave too few rows](R3-split-restore.md)
- [R3b: After a restore, units that owed a record to a shard that had been split were never paid again](R3b-spent-shard-after-a-restore.md)
- [R3c: A cloud whose Hello was partly shed after a restore stayed unheard](R3c-hello-shed-after-a-restore.md)
- [R3d: One unit that the backup lacked kept its cloud's batches unheard](R3d-unit-that-the-backup-lacks.md)
- [R3e: After a restore, devices behind a bridge lost their records, or had them stored under another unit](R3e-old-slots-behind-a-bridge.md)
- [R3f: After a restore, an older agent behind a broker can take another unit's receipt](R3f-a-receipt-ahead-of-the-welcome.md)
- [R4: `backup` overwrote the fleet with an empty table](R4-empty-table.md)
- [R4b: What 0.4.0's `backup` added to a listed folder was not restored](R4b-earlier-release-on-a-listed-folder.md)
- [R5: `restore` undid the fleet of an idle cluster](R5-idle-cluster.md)
- [R6: One lost or splitting pool stopped all backups, and came back empty](R6-lost-pool.md)
- [R6b: A shard that was restored alone stopped its pool's backups](R6b-shard-restored-alone.md)
- [R6c: Restoring one log changed the tokens in the record of the others](R6c-tokens-after-a-leap.md)
- [R6d: A backup without the catalog forgot a move that the folder had](R6d-backup-without-the-catalog.md)
- [R6e: A restore made a move again that had arrived](R6e-move-made-twice.md)
- [R6f: A restore made a move again that had ended in a third pool](R6f-move-that-ended-elsewhere.md)
- [R7: Tables of awards and trades were misread](R7-misread-schedules.md)
- [R7b: Some ranges of times were still read as offsets](R7b-ranges-with-seconds.md)
- [R7c: `08:00-0900` was still read as an offset](R7c-range-in-two-notations.md)
- [R7d: A trade that came too late for its ramp was dropped in silence](R7d-trade-too-late-for-its-ramp.md)
- [R8: `verify` passed altered and incomplete folders](R8-verify.md)
- [R8b: `verify` passed a backup whose list was altered](R8b-altered-list.md)
- [R9: Answers of 200 lacked notices and availability](R9-notices-by-period.md)
- [R10: Raising `retention_days` left every node unready](R10-retention-raised.md)
- [R11: Commands hung on a silent node](R11-silent-node.md)
- [R11b: `backup` waited for a paused node again for each pool](R11b-silent-for-each-pool.md)
- [R12: A deadline that 0.3.0 allowed could not be restored](R12-old-deadline.md)
- [R13: An older backup, restored after two restores, left the pool dead](R13-leap.md)
- [R14: Planned owners, a pool named `lock`, and revocations](R14-small-faults.md)
- [R14b: Two more names of pools got in the way](R14b-names-of-pools.md)
- [R14c: Two spellings of a pool in one backup stopped the whole restore](R14c-two-spellings-in-one-backup.md)
- [R15: An old listing retired units that served in another pool](R15-old-listing.md)
- [R15b: A listing left out units that arrived while it was read](R15b-listing-during-a-move.md)
- [R16: After a restore, commands that were applied were called `refused`](R16-refused-after-a-restore.md)
- [R16b: Applied commands stayed `refused` if 0.4.0 had sealed the restored log](R16b-sealed-by-the-release-before.md)
- [R17: A lost pool could not be restored once a replica of it had moved](R17-lost-after-a-move.md)
- [R18: Neither remedy for damage in the only replica worked](R18-damage-in-the-only-replica.md)
- [R18b: After a vouch for a damaged shard, checkpoints named its lost segments](R18b-shard-after-a-vouch.md)
- [R18c: After a vouch for a damaged log, applied commands were called `refused`](R18c-refused-after-a-vouch.md)
- [R18d: A shard that was mended under a standing target gave out its old stamps again](R18d-old-stamps-of-a-mended-shard.md)
- [R18e: Just after a vouch, a damaged log took records and targets before its leap](R18e-target-before-the-leap.md)
- [R19: A second `restore` said "Restored", and left the record without its segments](R19-restored-without-its-segments.md)
- [R20: A split of a lost or just restored log claimed its epochs for the shards](R20-split-with-no-epoch.md)
- [R21: After a restore of the wrong backup had been stopped, the right one was only half restored](R21-two-backups-in-one-restore.md)
- [R21b: A backup during the restore of an older one overwrote the newer fleet](R21b-a-backup-after-the-wrong-restore.md)
- [R21c: Where only shards were lost, a second restore left one on the older backup with no word](R21c-the-wrong-restore-of-shards.md)
- [R21d: Two backups of 0.4.0 with the same record were taken for one](R21d-two-backups-of-one-date.md)
- [R22: After a restore, `statement` first corrected nothing, and then too much](R22-correction-after-a-restore.md)
- [R22b: New commands made up for lost ones in a correction](R22b-new-evidence-for-lost.md)
- [R23: One pool's failure stopped the statements of the others](R23-one-pool-stops-the-statements.md)
- [R23b: `statement --archive` passed over a pool whose folder was missing](R23b-a-listed-pool-that-is-missing.md)
- [R24: A backup that failed for a pool left a folder that did not verify](R24-checkpoint-of-a-failed-pool.md)
- [R25: A restored pool read targets by the backup's sign](R25-the-backups-sign.md)
- [R26: A lost pool was founded again with a member that had left](R26-founded-by-the-former-founders.md)
- [R27: A restore could not be finished once a pool with no record had taken a target](R27-a-second-restore-of-an-unused-pool.md)
- [R28: A disk from before a restore made the catalog throw](R28-a-disk-with-an-unlisted-founder.md)
- [R29: A replica closed a cloud's link for a slot that it had yet to learn](R29-a-cloud-that-was-ahead.md)

### Sites

- [S1: One failed write of the Java agent's journal lost records and left a setpoint on](S1-failing-journal.md)
- [S2: One bad SunSpec reading became the baseline](S2-one-bad-reading.md)
- [S3: An inverter that was back under its own control was billed](S3-own-control.md)
- [S3b: An inverter that refused its release was steered again on its old baseline](S3b-refused-release.md)
- [S3c: What a late meter showed after a release was never paid](S3c-late-meter-after-a-release.md)
- [S4: A setpoint outlived a dead `tidewell sunspec`, or ended early](S4-revert-timer.md)
- [S5: The house, the sun, a fading setpoint and a wrong sign were billed as delivery](S5-house-and-sun.md)
- [S5b: A hybrid inverter in the sun moved its battery the wrong way](S5b-setpoint-and-sun.md)
- [S5c: After a cloud a hybrid's battery left its setpoint for minutes, and its records hid that](S5c-clouds.md)
- [S5d: Under a thin cloud a hybrid with a small setpoint recorded nothing](S5d-thin-cloud.md)
- [S5e: In the sun, a hybrid's losses were paid as delivery (partly open)](S5e-losses-in-the-sun.md)
- [S5f: A battery that got full under a setpoint kept its baseline](S5f-full-under-a-setpoint.md)
- [S5g: A rest before a reversal became the baseline](S5g-a-rest-before-a-reversal.md)
- [S5h: A standby draw made a rest before a reversal the baseline](S5h-standby-draw-in-a-reversal.md)
- [S5i: An agent that started in a rest before a reversal took that for its baseline](S5i-a-start-in-a-reversal.md)
- [S5j: After a small load against the baseline, a rest still became the baseline](S5j-a-small-load-against-the-baseline.md)
- [S6: An orderly stop of `tidewell sunspec` lost the open record](S6-orderly-stop.md)
- [S7: A counter that reset killed the example agent, and one that stuck paid nothing](S7-faulty-counter.md)
- [S7b: A counter that was behind the power readings was counted twice](S7b-late-counter.md)
- [S7c: A coarse or late counter moved energy between the directions](S7c-coarse-counter.md)
- [S7e: Late power readings stood in for a sound counter](S7e-late-readings-beside-a-sound-counter.md)
- [S8: Behind `tidewell sunspec`, a frozen power register proved targets and was paid](S8-frozen-register.md)
- [S8b: A frozen power register became the baseline (partly fixed)](S8b-frozen-baseline.md)
- [S8c: Nudges broke a maker's gap between setpoints (partly open)](S8c-nudges-within-a-gap.md)
- [S9: `tidewell sunspec`, paused past a hold, made an impossible record](S9-paused-agent.md)
- [S10: A sound SunSpec unit is taken for a wrong meter](S10-a-house-step-after-a-setpoint.md)
- [S11: An inverter's own control changes under a load](S11-own-control-changes-under-load.md)

### Interfaces

- [I1: An older IEC 104 setpoint replaced a newer one](I1-setpoint-order.md)
- [I1b: Setpoints were refused with no fault](I1b-setpoints-refused-with-no-fault.md)
- [I1c: Through a station of 0.4.0 an older setpoint replaced a newer (partly open)](I1c-order-through-an-old-station.md)
- [I1d: A stuck request replaces a newer setpoint after a failover](I1d-stuck-after-a-fallback.md)
- [I2: A held target came back](I2-hold-revived.md)
- [I2b: A slow master's setpoint was not held](I2b-hold-for-a-slow-master.md)
- [I3: A master heard of a miss after 4.3 to 4.7 s](I3-late-points.md)
- [I4: Reads within the limits ended a node with OutOfMemoryError](I4-readers-memory.md)
- [I4b: Other requests within the limits ended a node](I4b-more-ways-to-fill-the-heap.md)
- [I4c: An orderly stop logged a failure of the IEC 104 station](I4c-error-at-a-stop.md)
- [I5: A confirmed setpoint was not followed, and a refused one took effect](I5-true-confirmations.md)
- [I5b: A setpoint in force could be refused during an upgrade](I5b-retry-across-releases.md)
- [I6: With `hold`, a master that only read fought an HTTP operator](I6-hold-only-setpoints.md)
- [I6b: An upgrade dropped a held setpoint](I6b-hold-through-an-upgrade.md)
- [I7: One home could take the MQTT port, and bare sockets kept the operator off IEC 104](I7-places-by-identity.md)
- [I7b: One identity could take every place for requests](I7b-places-for-requests.md)
- [I8: A revoked admin's open request still took effect](I8-revoked-request.md)
- [I9: A pool that could commit nothing was ready](I9-one-readiness.md)
- [I9b: A replica that was not ready still exported its figures](I9b-stale-metrics.md)
- [I10: The dashboard and the status showed what was no longer true](I10-true-views.md)
- [I10b: During a split, the status left units out and called all well](I10b-units-missing-in-a-split.md)
- [I11: A flood got no reason, and an operator could confirm a guess of the owners](I11-flood-and-guess.md)
- [I11: A name could become a formula](I11-formula-in-a-name.md)
- [I12: A listing that a full disk cut short exited with 0](I12-output-cut-short.md)
- [I13: A node that lost its disk let a revoked operator steer (partly open)](I13-forgotten-revocation.md)
- [I13b: A sole founder on an empty disk waited for no revocations](I13b-founder-that-knew-no-peer.md)
- [I14: A setpoint could be refused, and then take effect](I14-conflict-for-a-free-seq.md)
- [I15: A pool's troubles were denied by a node that could not know](I15-troubles-of-an-unknown-pool.md)
- [I16: A drained node's last word on a healthy pool was `no_coordinator`](I16-conditions-of-a-pool-that-left.md)
- [I17: Renewing a unit's certificate took its agent off until a restart](I17-renewed-certificate-of-an-agent.md)
- [I18: Live delivery shows a belief where a reading is doubted](I18-a-belief-shown-as-metered.md)

### Tests and documents

- [X1: Tests that could fail by chance](X1-chance-failures.md)
- [X2: The stored sample of 0.4.0 was not the release's](X2-samples-of-the-release.md)
- [X3: Checks of the audit that had been loosened](X3-loosened-checks.md)
- [X3: `ReleasedDataTest` failed once on the digest of `notices.csv`](X3-new-notice-in-old-data.md)
- [X4: What the audit could not see](X4-blind-spots.md)
- [X5: Statements of the docs that the code or the figures contradicted](X5-docs-against-code.md)
- [X6: Breaches that fault runs showed before any test did (partly open)](X6-seen-and-not-traced.md)
- [X7: A drill counted late records as lost (fixed)](X7-late-records-counted-as-lost.md)
- [X8: Three checks of the audit failed a sound system](X8-three-checks-of-the-audit.md)
- [X9: A checker took a schedule's overshoot for the return of an old target (fixed)](X9-overshoot-taken-for-a-return.md)
- [X10: The audit counted a report that never left](X10-a-report-that-never-left.md)

## Bugs of 0.6.0

### The log, the catalog and the node

- [L20: A node that started with a wrong clock erased awards and grid limits](L20-wrong-clock-at-a-start.md)
- [L21: `status` hid known damage, and advised a word that lost targets](L21-word-for-known-damage.md)
- [L22: A pool that lost every log just after its first target began anew](L22-lost-before-it-was-noted.md)
- [L23: While units were enrolled one by one, changes were confirmed without the pool's log](L23-confirmed-while-enrolling.md)
- [L24: A busy fleet desk stopped moves, drains and splits](L24-busy-desk.md)
- [L25: A split with one node of three dead stopped reads, backups and its removal](L25-split-with-a-dead-node.md)
- [L26: A pool that lost every log during a move could not be restored](L26-lost-in-a-move.md)
- [L27: With a pool named `catalog`, a failover hung](L27-pool-named-catalog.md)
- [L28: The catalog's majority was put in one site of three](L28-catalog-in-one-site.md)
- [L29: A node that started on a full disk, or with no name service, was never started again](L29-passing-cause.md)
- [L30: A node that could send but not receive was never lost](L30-deaf-node.md)
- [L31: After a power cut, one full disk stopped two sound ones](L31-full-disk-at-a-start.md)
- [L32: With a `noexec` temporary folder, a change that was given up undid a confirmed one](L32-no-epoll.md)
- [L33: Disks that were replaced in turn lost the catalog](L33-ready-without-the-catalog.md)
- [L34: A node on an old disk replayed a notice with the pool's former sign](L34-replayed-with-the-old-sign.md)
- [L50: A shard's leader that reached none of its pool's replicas never handed over](L50-shard-leader-cut-from-its-pool.md)
- [L51: One exception could stop the work for all pools](L51-one-exception-stopped-the-rest.md)
- [L52: A word for damage was refused, and took effect later](L52-a-word-that-came-late.md)
- [L53: In a stuck split, `status` spoke of a restart and advised `vouch`](L53-a-word-for-a-new-log.md)
- [L54: A catalog that hung on its disk was named nowhere](L54-a-catalog-that-hangs.md)
- [L55: Schedules could make the directory too large to send](L55-a-directory-too-large-to-send.md)
- [L56: The catalog stopped for good if its only voter lost its disk as it added the next](L56-only-voter-and-its-learner.md)
- [L57: `nodes restart` gave up on a cluster of one or two, and left the node resting](L57-restart-of-a-small-cluster.md)
- [L58: One slow disk of three delayed a target by up to 1.6 s](L58-hand-over-of-a-slow-disk.md)
- [L59: Nodes that started together took each other for another release](L59-greeted-as-an-old-release.md)
- [L60: A backup without the catalog brought a moving unit back retired](L60-move-lost-without-the-catalog.md)
- [L61: After a restore, deliveries whose commands were lost were in no statement](L61-deliveries-in-no-statement.md)
- [L62: A takeover of many large logs outlasts the fence's wait (partly open)](L62-slow-takeover.md)
- [L63: Units refused the commands of a slow commit](L63-no-clock-pair-before-the-echo.md)
- [L64: A starved pool that refused targets also dropped its schedule](L64-starved-pool-drops-its-schedule.md)
- [L65: The restore of one shard, run again, said that it had left the pool alone](L65-restore-of-one-shard-run-again.md)
- [L66: Units that a split had released stayed unsteered while the catalog had no majority](L66-split-without-the-catalog.md)
- [L70: A restore of many pools gave up while their logs started](L70-restore-gives-up-while-logs-start.md)
- [L71: A disk from before a pool was lost passed for a replica of the restored one](L71-old-disk-after-a-lost-pool.md)

### Verdicts, alarms and live figures

- [N35: A returning coordinator judged a target by one that was lost (fixed)](N35-verdict-of-a-lost-target.md)
- [N36: A returning coordinator granted its earlier term's shares (fixed)](N36-shares-of-an-earlier-term.md)
- [N37: After a restart, all open targets but the newest 64 got no verdict (fixed)](N37-open-targets-beyond-64.md)
- [N38: The metric of the target kept one that had run out (fixed)](N38-metric-of-an-ended-target.md)
- [N40: An inverter that went on unread gave a false `met`](N40-met-without-readings.md)
- [N41: Idle units' readings were taken as zero](N41-idle-readings.md)
- [N42: A true reading that no command explained was thrown away](N42-reading-thrown-away.md)
- [N43: A late charge reading overruled the reckoning](N43-late-charge.md)
- [N44: Empty and full batteries were offered in full](N44-empty-battery-offered.md)
- [N45: Cover ignored the energy that the owners use](N45-cover-ignores-baseline.md)
- [N46: Units that followed nothing were offered the other way](N46-failed-units-the-other-way.md)
- [N47: A reversal that no unit had shown counted as instant](N47-reversal-never-shown.md)
- [N48: Live delivery was too high after a fall](N48-live-delivery-after-a-fall.md)
- [N49: A target could be `met` before a unit's own power showed](N49-unasked-power-not-yet-read.md)
- [N50: A split or a restart of all nodes forgot an unread load](N50-unread-load-forgotten.md)
- [N51: A silent unit's last draw was made up for with no end](N51-silent-draw-made-up-for.md)
- [N52: A shortfall that readings could not prove was told too small](N52-size-of-an-unproved-shortfall.md)
- [N53: A lasting lack of two bands got no `short`](N53-small-lack-is-not-short.md)
- [N54: An inverter that is off held its pool in alarm after a restart](N54-dead-inverter-holds-an-alarm.md)
- [N55: In a split, IEC 104 gives half of a pool's power with good quality](N55-a-split-halves-two-points.md)
- [N60: An early mark kept the timers from raising an alarm](N60-an-early-mark.md)
- [N61: The `short` of a dark pool counted on its silent units](N61-the-short-of-a-dark-pool.md)
- [N62: A lost majority stayed a warning](N62-a-lost-majority-stayed-a-warning.md)
- [N63: A stale echo ended a standing target](N63-a-stale-echo-ended-a-target.md)
- [N64: Orders were told by term, and not by the log](N64-orders-were-told-by-term.md)
- [N65: The bounds of a verdict missed a step just before the deadline](N65-a-step-just-before-the-deadline.md)
- [N66: A restarted node's timer did not watch the targets on its disk](N66-a-restarted-timer.md)
- [N70: After a cut of four hours, warnings were logged over and over](N70-warnings-logged-over-and-over.md)
- [N71: A flipped bit in a file of kept warnings put a false `short` in the record](N71-flipped-bit-becomes-a-verdict.md)
- [N72: A void warning was recorded under another target's epoch](N72-void-warning-is-recorded.md)
- [N73: A successor judges an open target by the newest band](N73-band-after-a-failover.md)
- [N74: A few frozen meters cost a pool a third of its proofs](N74-frozen-meters-cost-proofs.md)
- [N75: Firm power was too high in pools of few or large units](N75-firm-power-of-few-units.md)
- [N76: A pool's first target could raise an alarm at once](N76-alarm-at-the-first-target.md)
- [N77: The older known bugs of the planner's verdicts](N77-known-bugs-of-the-verdicts.md)
- [N80: A pool that had just gone dark was called on track](N80-a-mark-as-all-units-trip.md)
- [N81: A unit's first load made an earlier target `short`](N81-a-first-load-spread-over-the-past.md)
- [N82: A `short` was too small beside a cut or a lost shard](N82-a-short-too-small.md)
- [N83: A restarted coordinator put off a warning](N83-a-restarted-coordinator-put-off-a-warning.md)
- [N84: A cloud whose agents report together passed for silent](N84-a-cloud-in-step-passed-for-silent.md)
- [N85: The marked notice of a wind-down had no last word](N85-a-mark-with-no-last-word.md)
- [N86: A target that was held up on its way was falsely `met`](N86-met-though-it-was-held-up.md)
- [N99: A shard that was heard again brought its old figures back](N99-old-figures-of-a-shard.md)
- [N100: Power that a unit showed after an unseen time did not count for that time](N100-a-reading-that-faded-backwards.md)
- [N101: A `short` was three times too large after most units had tripped](N101-a-short-three-times-too-large.md)
- [N102: A wrong estimate passed for sure, and a plain miss had no alarm](N102-a-doubt-newer-than-its-estimate.md)
- [N103: Units that went on after a ramp were told of late](N103-full-power-after-the-ramp.md)
- [N104: A verdict's bounds left out a touch between two readings](N104-bounds-of-a-fleeting-target.md)
- [N105: `restored` comes late on real hardware](N105-a-late-restored.md)
- [N106: A narrow miss of a tiny pool was `met`](N106-a-narrow-miss-is-met.md)

### Power that nobody asked for

- [P25: A manual target came back after its end](P25-a-manual-target-came-back.md)
- [P26: An award revived a target that had run out](P26-an-award-revived-a-target.md)
- [P27: A full record refused a stop](P27-no-stop-with-a-full-record.md)
- [P28: Starved pools gave power that nobody asked for](P28-unasked-power-of-starved-pools.md)
- [P29: Starved nodes accepted targets, and sent them to nobody](P29-accepted-and-sent-to-nobody.md)
- [P30: A shard took no part in a test after an idle split](P30-a-test-after-an-idle-split.md)
- [P31: A test of a whole pool dropped a schedule's ramp](P31-a-test-in-a-schedules-ramp.md)
- [P32: A longer ramp revives a trade](P32-a-longer-ramp-revives-a-trade.md)
- [P33: Targets have no priority under overload](P33-targets-have-no-priority.md)
- [P34: Opposed loads had no bound](P34-opposed-loads-have-no-bound.md)
- [P35: A lone unit is told to charge as its target falls to zero](P35-a-lone-unit-dips-at-zero.md)
- [P36: A tiny pool swings with no fault](P36-a-tiny-pool-swings.md)
- [P50: `limits apply` succeeded, and missed units that were about to move (fixed)](P50-limit-misses-moving-units.md)
- [P51: A sound group failed its test by a figure that the records ruled out](P51-a-partial-figure-judged.md)
- [P52: A pool that was short left weak units idle](P52-weak-units-never-readied.md)
- [P53: A ramp down ran away](P53-a-ramp-that-ran-away.md)
- [P54: An inverter that resumed came on top of its substitutes](P54-a-stopped-inverter-resumes.md)
- [P55: A shard that was lost just after a failover was replaced at once](P55-a-new-leader-had-no-run-down.md)
- [P56: A suspended unit was sent a small load](P56-load-for-a-dismissed-unit.md)
- [P57: A jump can bring over 3% of unasked power](P57-unasked-power-at-a-jump.md)
- [P58: A dark pool of homes got its critical alarm too late](P58-a-late-critical-alarm.md)
- [P59: One direction's energy was over 0.5% short through trips](P59-trips-in-a-small-direction.md)
- [P60: A limit of zero that is loaded late is passed](P60-a-late-limit-of-zero.md)
- [P61: Where the known faults of steering stand](P61-known-faults-of-steering.md)
- [P62: Tiny pools had more false alarms](P62-false-alarms-of-tiny-pools.md)
- [P80: A starved pool counted on a cut that was never sent](P80-a-lost-cut.md)
- [P81: A target that was held up through a stop was followed after the resume](P81-held-up-through-a-stop.md)
- [P82: A whole pool's test and its market did not exclude each other](P82-a-test-and-a-market-at-once.md)
- [P83: A raised grid limit revived a target that had run out](P83-a-limit-revives-a-target.md)
- [P84: A starved pool moved load to quick units faster than slow ones gave it up](P84-quick-rises-and-slow-falls.md)
- [P85: A node whose ticks were seconds late did not know that it was starved](P85-not-starved-between-ticks.md)
- [P63: Power dipped after a failover with a narrow window](P63-a-dip-after-a-quick-failover.md)
- [P64: A sound unit that starts late was listed as untested](P64-a-late-starter-is-listed.md)
- [P90: Pools that were served waited behind those set aside](P90-served-pools-waited-in-line.md)
- [P91: Setpoints of units at their rating could sink](P91-setpoints-sink-at-the-rating.md)

### Records and pay

- [M21: Records that came after a spare controller's got a receipt, and were not stored](M21-a-receipt-by-a-mark.md)
- [M22: A statement lacked the trades of a long stop, and a target that stood over midnight](M22-what-stood-as-a-day-began.md)
- [M23: A target that cancelled the schedule passed for an outage](M23-a-cancelled-schedule.md)
- [M24: A new ramp changed the schedule of the past](M24-a-new-ramp-changed-the-past.md)
- [M25: A test's energy was not metered](M25-a-tests-energy.md)
- [M26: A moved unit kept its old labels in the pool that it had left](M26-labels-of-a-moved-unit.md)
- [M27: In a pool with shards, moved units got no slot to hand their records in](M27-no-retired-slot-in-shards.md)
- [M28: The truth lay outside the bounds of pay in five ways](M28-truth-outside-the-bounds.md)
- [M28b: With links that flap, a pool's energy could lie above its bounds](M28b-long-falls.md)
- [M29: A very late doubt was not carried back far enough](M29-a-very-late-doubt.md)
- [M30: A reversal was taken for a unit that does not follow](M30-a-reversal-taken-for-not-following.md)
- [M31: Lost links were taken for slow ones, which widened the bounds of pay](M31-lost-links-taken-for-slow-ones.md)
- [M32: A slow unit's pay seemed to lie outside its bounds](M32-a-slow-unit-outside-its-bounds.md)
- [M33: Most slow falls that no counter showed lay above their bounds](M33-slow-falls-that-no-counter-shows.md)
- [M34: Units whose records were late seemed to pull against the rest](M34-a-late-energy-counter.md)
- [M35: A doubt could be lost before it was stored](M35-doubts-lost-on-the-way.md)
- [M36: The schedule of a time without revisions was wrong in four ways](M36-the-schedule-of-a-rest.md)
- [M37: What became of the known faults and leads of the record, pay and the desk](M37-leads-of-the-record.md)
- [K47: A split widens the bounds of pay](K47-a-split-widens-the-bounds.md)
- [M38: Two kinds of energy were in no bound](M38-the-fall-into-a-test.md)
- [M39: The energy of lost commands could go to a buyer, or be invented](M39-lost-commands-energy.md)
- [M49: A late counter's arrears gave one record an impossible power](M49-arrears-in-one-record.md)
- [M50: Power that a unit gave by itself was in no record](M50-power-that-no-command-explains.md)
- [M51: The load of an inverter out of reach was in no bound](M51-an-inverter-out-of-reach.md)
- [M52: Behind a coarse counter, owners lay outside their bounds](M52-owners-behind-coarse-counters.md)
- [M53: A record of a lost command could count twice](M53-an-unmatched-record-twice.md)
- [M54: Bounds of energy pass 1% with sound counters](M54-bounds-over-one-percent.md)
- [M55: A record after a restore ruled out a command before it](M55-a-fall-after-a-restore.md)

### The record, and the desk's tools

- [R30: One unit's invented records ended every node that read them](R30-invented-records.md)
- [R31: Retention deleted a change that was a minute old, and a stop that still stood](R31-retention-took-a-fresh-change.md)
- [R32: A cut that was too large to send stopped its pool for good](R32-a-cut-too-large-to-send.md)
- [R33: Retention freed nothing on a full disk](R33-retention-on-a-full-disk.md)
- [R34: A restored pool listed its last change twice](R34-a-change-listed-twice.md)
- [R50: An owner's check passed a proof of another history (fixed)](R50-proof-of-another-history.md)
- [R51: An export verified with its series emptied (fixed)](R51-export-with-evidence-taken-out.md)
- [R52: An export that began just before a quarter-hour had no series (fixed)](R52-export-without-its-series.md)
- [R53: A backup without the catalog deleted the labels that its folder had (fixed)](R53-backup-drops-labels.md)
- [R54: A restore started an ended test, or a manual target that was stopped (fixed)](R54-restore-revives-a-test.md)
- [R55: A new release's `backup` made its folder unreadable for the nodes' release (fixed)](R55-backup-cuts-the-way-back.md)
- [R56: A restored pool with no record took targets before today's table (fixed)](R56-restored-pool-with-the-old-sign.md)
- [R57: After a restore, a correction took an issued shortfall or stop back (fixed)](R57-correction-erases-a-shortfall.md)
- [R58: One failed day ended a month's statements (fixed)](R58-one-day-ends-the-month.md)
- [R59: `units list` could not be applied again if its last label was a small number (fixed)](R59-listing-is-refused.md)
- [R60: A backup replaced a pool's saved fleet with another cluster's (fixed)](R60-backup-of-another-cluster.md)
- [R61: Rows above the header, and cells with no heading, were passed over (fixed)](R61-parts-of-a-table-passed-over.md)
- [R62: First awards in the past were taken, if the table also had a trade (fixed)](R62-past-awards-beside-a-trade.md)
- [R63: A proposal replaced a trade without a word (fixed)](R63-proposal-overwrites-a-trade.md)
- [R64: A limit was not lifted, and the command said nothing (fixed)](R64-withdrawal-that-lifts-nothing.md)
- [R65: `sold_kw` could be lowered below the awards and trades that were loaded (fixed)](R65-sold-power-below-an-award.md)
- [R66: A misspelt name read as "nothing delivered" (fixed)](R66-unknown-name-reads-as-nothing.md)
- [R67: A new test dropped one that had not been judged (fixed)](R67-unjudged-test-is-lost.md)
- [R68: A limit on an area with no unit was confirmed, and limited nothing (fixed)](R68-limit-of-an-emptied-area.md)
- [R69: `restore` refused a wrong table only midway](R69-restore-refuses-a-table-midway.md)
- [R70: `restore --pools` failed if a pool with shards was founded before the table came (fixed)](R70-table-before-lost-shards.md)
- [R71: A backup without the catalog saved one sale twice](R71-one-sale-saved-twice.md)
- [R72: `verify` exited with 0 for what it could not vouch for](R72-unvouched-and-exit-0.md)
- [R73: `backup` failed for a pool that had not started](R73-a-pool-that-has-not-started.md)
- [R74: A correction took a day's trades back, or was barred for no reason](R74-corrections-that-took-trades-back.md)
- [R75: A restore went wrong with today's tables in four ways](R75-todays-tables.md)
- [R76: A pool with no target yet was replaced in a backup, or failed its `verify`](R76-a-pool-with-no-target-yet.md)
- [R77: An export's series was `UNVOUCHED` by a checkpoint from after its period](R77-a-series-that-was-never-vouched-for.md)
- [R78: A sound day was refused for its late records](R78-a-sound-day-over-the-budget.md)
- [R79: Four small slips of the desk's commands](R79-small-slips-of-the-desk.md)
- [R80: A sound unit's budget of records wore out](R80-a-budget-that-wore-out.md)
- [R81: Past retention, a day's last minutes of availability read as none](R81-availability-past-retention.md)
- [R82: Two kinds of sound export of 0.6.0 failed `verify`](R82-older-exports-that-failed.md)
- [R83: After a restart, retention spent a second on each stub](R83-retention-walked-its-stubs.md)
- [R84: A day that 0.6.0 had issued could never be corrected](R84-an-older-issue-could-not-be-corrected.md)
- [R85: A backup could leave a pool out, and pass for whole](R85-a-backup-that-left-a-pool-out.md)

### Agents and sites

- [S12: A battery that traded places with the sun got `met` and full pay](S12-curtailed-sun.md)
- [S13: A site's limit was passed for a whole load](S13-limit-before-belief.md)
- [S14: What an agent had once seen of its site was believed for good](S14-learned-for-good.md)
- [S15: One wrong reading of the site meter reversed the battery](S15-spike-of-the-site-meter.md)
- [S16: A site meter whose model came late was never found](S16-meter-that-comes-late.md)
- [S17: By default a site with no meter was paid for its house](S17-default-paid-for-the-house.md)
- [S18: A Modbus write that was given up arrived 54 s later](S18-late-modbus-write.md)
- [S19: Two ways in which an agent never linked](S19-agents-that-never-linked.md)
- [S20: `conformance` passed an agent with no fence, or with the wrong sign](S20-conformance-never-charged.md)
- [S21: A stalled journal kept a setpoint past its hold](S21-stalled-flash-kept-a-setpoint.md)
- [S22: A ceiling that no reading under load showed](S22-ceiling-that-nothing-shows.md)
- [S23: A report during a late step of the battery stated no doubt](S23-report-during-a-late-step.md)
- [S24: An oven ended a small load for as long as it ran](S24-an-oven-ends-a-small-load.md)
- [S25: A wrong reading as a load began reversed the battery](S25-spike-as-a-load-begins.md)
- [S26: `conformance` left rules half tried](S26-conformance-left-rules-half-tried.md)
- [S27: An inverter with model 124 delivered to a grid that it had lost](S27-island-counted-as-delivery.md)
- [S28: The example agent died if it started on a full disk](S28-example-agent-on-a-full-disk.md)
- [S29: An inverter whose rates are of DC power passed its site's limit](S29-dc-rates-passed-a-limit.md)
- [S30: Both agents obeyed a revoked node](S30-agents-obeyed-a-revoked-node.md)
- [S31: Mosquitto did not start with the manual's bridge to two nodes](S31-the-manuals-bridge-did-not-start.md)
- [S32: A heater on surplus passed for the house](S32-a-heater-on-surplus.md)

### Clients and identities

- [I19: One authority's list revoked the certificates of another](I19-serial-of-another-authority.md)
- [I20: A changed identity kept its open streams and links](I20-rights-of-open-links.md)
- [I21: A mistake in one TLS file switched off revocation](I21-one-wrong-file.md)
- [I22: A renewed host hid that its twin's certificate expires](I22-expiry-of-a-twin.md)
- [I23: One maker filled a node's heap, within every limit](I23-one-maker-fills-the-heap.md)
- [I24: One device's message kept a bridge down](I24-one-message-keeps-a-bridge-down.md)
- [I25: One unit's doubt made its pool's bounds useless](I25-one-doubt-voids-the-bounds.md)
- [I26: The TLS handshake hid a target's age](I26-handshake-hid-an-age.md)
- [I40: An IEC 104 setpoint from under a stop was followed after the resume (fixed)](I40-setpoint-from-before-a-resume.md)
- [I41: A setpoint that its master had replaced took effect 20 s late (fixed)](I41-replaced-setpoint-is-tried-on.md)
- [I42: Point 204 stayed off after a resume, in a pool that had had no target (fixed)](I42-resume-without-a-prompt.md)
- [I43: A late repeat brought back a held setpoint that had run out (fixed)](I43-late-repeat-revives-a-setpoint.md)
- [I44: The dashboard showed a manual target as the operator's (fixed)](I44-manual-target-as-the-operators.md)
- [I45: The dashboard hides an order behind an alarm](I45-order-out-of-view.md)
- [I46: Some of the dashboard's words and figures misled](I46-dashboard-misleads.md)
- [I47: An authority with a name like the cluster's own could make any identity](I47-authority-known-by-its-name.md)
- [I48: Clients' limits added up to two heaps](I48-limits-added-up-to-two-heaps.md)
- [I49: A lost `identities.csv` locked an operator out, with no finding](I49-lost-table-with-no-finding.md)
- [I50: A listener that had never reconnected missed notices after a cut](I50-fresh-listener-missed-notices.md)
- [I51: `availability.csv` showed a huge limit as negative](I51-huge-limit-shown-negative.md)
- [I52: Known limits and leads of clients, identities and sites](I52-known-and-leads-of-the-edge.md)
- [I70: A held setpoint ran out after the period was cut](I70-a-hold-by-the-old-period.md)
- [I71: `no_coordinator` turned critical late](I71-critical-too-late.md)
- [I72: A lost proposal gave the next target a false alarm](I72-a-lost-epoch-left-open.md)
- [I73: Each replica gave one alarm an id of its own](I73-an-alarm-on-each-replica.md)
- [I74: A pool was at rest by the clock, whatever its power](I74-at-rest-by-the-clock.md)
- [I80: A setpoint that had lain in a paused node's socket was followed, and `met`](I80-setpoint-dated-by-the-last-bytes.md)
- [I81: A refused setpoint could take effect after the deadline was raised](I81-setpoint-in-doubt-keeps-an-old-deadline.md)
- [I82: A backup waited for ever behind queries that were given up](I82-backup-behind-abandoned-queries.md)

### Checks

- [X11: Checks that were kinder than the promises (partly open)](X11-checks-kinder-than-the-promises.md)
- [X12: What was known to be wrong with the log and the catalog](X12-known-faults-of-the-log.md)
- [X20: What became of the known rows and leads on alarms, orders and overload](X20-known-rows-of-alarms-and-overload.md)
- [X21: The series had targets at a wrong time, and did not say so](X21-silence-hid-a-doubt-of-time.md)
- [X22: A unit that missed a split stayed unheard after a restore](X22-old-buckets-after-a-restore.md)
- [X23: The nodes of all seeds shared one count of their clients' heap](X23-one-heap-for-all-runs.md)
- [X24: An owner's energy can lie outside its bounds](X24-an-owners-bounds.md)
- [X25: A starved node was given three rounds to notice, and not five](X25-a-round-behind-an-earlier-backlog.md)
- [X26: A warning can state less than the setpoints left out](X26-a-doubt-hides-a-gap.md)
- [X27: A late site meter keeps a sound discharge in doubt (a figure)](X27-a-late-site-meter-doubts-a-discharge.md)
- [X28: The last word on a marked notice takes three times as long as it did](X28-a-slow-last-word.md)
- [X29: The loss of a node passed for a calm until it was replaced](X29-a-lost-node-passed-for-a-calm.md)
- [X30: The audit took a step that the manual no longer gives](X30-a-stale-step-of-the-audit.md)
- [X40: Figures from before a pause were shown as `good`](X40-old-figures-shown-as-good.md)
- [X41: A coordinator that was held up gave one alarm two ids](X41-two-ids-from-a-held-up-coordinator.md)
- [X42: A device that changed pool and maker could not hand in its last records](X42-new-maker-in-a-new-pool.md)
- [X43: A node flooded the devices behind a bridge with directions](X43-a-storm-of-directions.md)
- [X44: The node world took a new node for a starved one](X44-a-new-node-is-not-blind.md)

## Bugs of 0.7.0

- [I120: The certificates of a revoked authority still steered](I120-a-revoked-authority-steered.md)
- [I121: A long revocation list stopped dispatch](I121-a-long-list-stopped-dispatch.md)
- [I122: A lifted hold locked an operator out for good](I122-a-lifted-hold-lasted.md)
- [I123: Certificates failed, or were about to, with no word of why](I123-certificates-failed-without-a-cause.md)
- [I124: A busy node said that sound clients were revoked](I124-a-sound-client-was-called-revoked.md)
- [I125: The dashboard gave a false reason for "Reserve low"](I125-a-false-reason-for-low-reserve.md)
- [L150: Two nodes lost a confirmed change with one disk](L150-a-catalog-on-one-disk-of-two.md)
- [L151: An old disk passed for sound in a pool that came from 0.6.0](L151-old-disk-of-an-upgraded-pool.md)
- [L152: An empty founder took a plain `vouch`](L152-a-plain-word-for-an-empty-disk.md)
- [L153: A node gave notices by its pool's former sign](L153-a-sign-that-could-change.md)
- [L154: Three tables changed an award or a name unseen](L154-tables-that-changed-things-unseen.md)
- [L155: A crash beside a full disk stopped quiet pools and the catalog](L155-a-crash-beside-a-full-disk.md)
- [L156: The node world took a restore that broke off for finished](L156-restore-that-broke-off.md)
- [M140: Rows that a wrong clock had dated did not say so](M140-rows-with-no-mark-of-time.md)
- [M141: A battery that never moved earned a full capacity share](M141-an-idle-unit-earned-capacity.md)
- [M142: Past energy went with a new grid connection](M142-past-energy-followed-a-new-label.md)
- [M143: Live figures that waited long for a revision were lost](M143-live-figures-wait-for-a-revision.md)
- [M150: Units of a pool at rest held records a minute after all faults](M150-records-of-a-pool-at-rest.md)
- [M151: After a restore, a retired slot took the records of its unit's later slot](M151-former-slot-after-a-restore.md)
- [N110: A setpoint that outlived its agent was delivered twice, and `met`](N110-a-setpoint-outlived-its-agent.md)
- [N120: Old figures stood beside a new target, with no mark](N120-old-figures-beside-a-new-target.md)
- [N170: The planner's own bugs were blamed on a battery](N170-a-bug-blamed-on-a-battery.md)
- [N171: A silent unit's hold the other way made a `short` false](N171-a-hold-the-other-way.md)
- [N172: A split dropped idle units' readings from the proof](N172-a-draw-between-two-logs.md)
- [N173: A `short` left out power that was read and set aside](N173-a-short-without-stray-power.md)
- [N174: An early last call took stated limits to last](N174-an-early-last-call.md)
- [N175: A load that came and went between two readings was proved absent](N175-a-load-between-two-readings.md)
- [N176: A `short` had false bounds behind late meters](N176-fresh-seeds-with-false-bounds.md)
- [N177: A proof that ended before a target bounded what it lacked](N177-an-old-proof-bounded-a-new-target.md)
- [P120: Healthy units stayed unreachable for as long as their pool was stopped](P120-unreachable-for-as-long-as-a-stop.md)
- [P190: A small pool that started again from rest gave far too much (part of P57)](P190-a-start-from-rest.md)
- [R120: Every local user could read the signing keys](R120-folders-open-to-all.md)
- [R121: A backup to a URL stayed on the machine](R121-a-backup-to-a-url-stayed-local.md)
- [R122: `lost+found` hid the size of the data folder](R122-lost-and-found-hid-the-disks-use.md)
- [S111: The agents assumed a timer](S111-an-untried-timer.md)
- [S120: A new revocation list cut off the example agent](S120-a-new-list-cut-off-the-example-agent.md)
- [N178: A target that was met was `short` 48 s later](N178-a-short-of-another-time.md)
- [N179: A node's own alarm spent the id of the next episode](N179-a-spent-alarm-id.md)
- [N180: Warnings paused for 5 s while all nodes started again](N180-a-lookout-trusted-a-starting-replica.md)
- [N181: A miss of 7.6 kW was "not known yet" at its deadline](N181-stray-power-that-joined-the-forecast.md)
- [N182: A target was `met` by one unit's load, counted twice](N182-a-load-proved-twice.md)
- [N183: A replica that lacked a target kept the accepting node from warning of it](N183-a-replica-that-lacked-the-target-assured-it.md)
- [P191: A shard planned on reports that it had not read for seconds](P191-a-shard-planned-blind.md)
- [P3e: Agents that died while their shard was lost were delivered twice](P3e-agents-that-die-in-a-lost-shard.md)
- [P3f: A suspended unit that had lost its commands was sent its former load](P3f-a-load-for-a-suspended-unit.md)
- [P70: A node that was behind read all units for each report](P70-a-judgement-for-each-report.md)
- [P92: Nodes with idle cores shed revisions for good](P92-shedding-outlived-its-cause.md)
- [S63: A noisy meter broke the rule `meter-age`](S63-a-noisy-meter-broke-the-rule-meter-age.md)
- [S63: The example agent set no flags](S63-the-example-agent-set-no-flags.md)
- [X45: The series had a target for seconds in which it had been replaced](X45-a-target-outlasted-a-leap-of-time.md)
- [X46: The node world's staff never gave the word that an empty founder needs](X46-nobody-vouched-for-an-empty-founder.md)
- [X47: Netty's LEAK in the web tests](X47-a-leak-in-a-test-of-tls.md)
- [N184: A target was `met` by a load that had already ended](N184-a-lag-shown-by-the-reading-itself.md)
- [N200: A target that was given up was forgotten while it stood](N200-a-given-up-target-forgotten.md)
- [N201: A new coordinator took an alarm back with no readings](N201-an-alarm-taken-back-with-no-readings.md)
- [M200: Two runs have wider bounds than their test allows (open)](M200-bounds-a-little-wider.md)
- [M201: Sound units were called silent in a pool that was set aside](M201-silent-in-a-pool-that-was-set-aside.md)
- [N220: A plain miss had no alarm of its own](N220-a-path-that-seemed-to-reach.md)
- [N230: A coordinator kept an alarm's id that its followers had ended](N230-an-id-that-followers-had-ended.md)
- [N231: The noise of resting units passed for proved power](N231-noise-proved-as-a-draw.md)
- [N232: A target was `short`, and was reached as a unit's own power ended](N232-own-power-that-ended.md)
- [N233: Lowering `keep_target_ms` raised an alarm at once](N233-an-alarm-as-a-keep-was-lowered.md)
- [N234: A target was `met` by commands that never arrived](N234-commands-that-no-report-confirmed.md)
- [P220: A first reversal is later than its test allows (open)](P220-late-within-the-bound.md)
- [N250: A slow clock made the notice of a long deadline late](N250-a-slow-clock-and-a-long-deadline.md)
- [L250: One restore founded the catalog twice](L250-founded-twice-by-one-word.md)
- [R250: A backup through a node with an old disk left a pool out](R250-a-backup-from-an-old-disk.md)
- [R251: A restore onto two nodes never ended](R251-a-restore-beside-an-only-member.md)
- [P239: A restart was taken for an overload](P239-a-restart-taken-for-an-overload.md)
- [X250: Five checks of the node world failed a product that was right](X250-checks-that-fresh-seeds-refuted.md)
- [P230: A pool that was set aside kept a dead node's vote](P230-a-dead-vote-in-a-pool-set-aside.md)
- [P210: A successor gave out load that was still in force](P210-unseen-load.md)
- [M210: An owner's true energy lay outside its bounds, behind a late meter](M210-two-gaps-in-an-owners-bounds.md)
- [M230: A dead unit's noise was taken for following, and earned it capacity pay](M230-noise-taken-for-following.md)
- [M231: One unit's absurd doubt widened a pool's bounds from before the pool existed](M231-a-doubt-from-before-the-pool.md)
- [M232: Two false bounds where a meter that samples made a prompt counter seem late](M232-a-prompt-counter-taken-for-late.md)
- [P240: A renewal that came just as a silence began was delivered twice](P240-a-renewal-as-the-silence-began.md)
- [P241: Batteries kept their load until after they were empty](P241-late-charge-near-empty.md)

## Bugs of 0.8.0

- [C400: A new cluster's first node ends the others' warm-ups](C400-first-node-ends-the-warm-ups.md)
- [C401: Cold code is taken for an overload](C401-cold-code-taken-for-an-overload.md)
- [G400: All small pools were sealed at once, and settled at once](G400-all-pools-sealed-at-once.md)
- [G401: Starved replicas made the same segment again](G401-a-segment-made-twice.md)
- [G402: A quiet log stayed on a hung disk](G402-a-quiet-leader-on-a-hung-disk.md)
- [I300: A restart of the gateway doubled the power](I300-a-restart-took-the-load-for-the-baseline.md)
- [I301: A release that got a 2xx was never checked](I301-a-confirmed-release-was-never-checked.md)
- [I302: A release with nothing to delete was repeated for ever](I302-a-release-of-nothing-was-repeated-for-ever.md)
- [I303: A unit that had left its table kept its pool short](I303-a-former-unit-stated-never.md)
- [I304: A few failing batteries stopped the whole gateway](I304-one-failure-stopped-all-batteries.md)
- [I305: A setpoint that was given up arrived after its release](I305-a-given-up-write-arrived-late.md)
- [I306: One lost HTTP/2 connection stopped the gateway](I306-one-lost-http2-connection-stopped-the-gateway.md)
- [I307: A moving baseline, and a restart, passed `writes_per_day`](I307-writes-passed-their-budget.md)
- [I308: A slow cloud's `command_delay_ms` was a whole write too short](I308-a-slow-release-took-longer-than-stated.md)
- [I309: A `Retry-After` ended standing loads, and a restart forgot it](I309-a-wait-ended-loads-and-was-forgotten.md)
- [I310: Readings were dropped with no word in the log](I310-readings-were-dropped-unseen.md)
- [I311: A reading was dated by its answer](I311-a-reading-was-dated-by-its-answer.md)
- [I312: A Victron with a late reading gave twice its target](I312-a-late-reading-doubled-a-victrons-load.md)
- [I313: Profiles undid or passed their owners' settings](I313-profiles-undid-owners-settings.md)
- [I314: Huawei's dongle was never reached](I314-huaweis-dongle-was-never-reached.md)
- [I315: An authority that no table named could make any unit or maker](I315-an-unnamed-authority-made-any-unit.md)
- [I316: An old reading became the baseline](I316-an-old-reading-became-the-baseline.md)
- [I317: A restart of the gateway in an outage hid energy from the bounds](I317-a-restart-in-an-outage-hid-energy.md)
- [I318: Energy after a gateway unit's last record is outside the bounds](I318-energy-after-a-units-last-record.md)
- [I319: A slow cloud's failed reading waited for a whole round](I319-a-slow-clouds-failed-reading-waited-a-round.md)
- [I320: A lost Modbus link put half of the energy outside the bounds](I320-a-lost-modbus-link-hid-energy.md)
- [I321: A changed house was taken for a lost release](I321-a-changed-house-was-taken-for-a-load.md)
- [I322: An unknown charset stopped the gateway](I322-an-unknown-charset-stopped-the-gateway.md)
- [I323: A keep-alive began a load that had been dropped](I323-a-keep-alive-began-a-dropped-load.md)
- [I390: Behind the example bridge, an outage of the API put true energy outside the bounds of pay](I390-bridge-repeated-its-counter.md)
- [K300: A move or a retirement dropped a load that still flowed](K300-a-retired-slot-dropped-its-load.md)
- [K301: A prequalification test dropped its group's kept setpoints](K301-a-test-dropped-its-groups-load.md)
- [K302: After a restart of all nodes, slow units' load was given twice](K302-a-restart-doubled-slow-load.md)
- [K303: A restore doubled the load that slow units kept](K303-a-restore-doubled-slow-load.md)
- [K304: A restarted coordinator cancelled load that was not there](K304-presumed-load-was-cancelled.md)
- [K305: A pool's share of a grid limit grew over another's lasting load](K305-a-share-grew-over-a-lasting-load.md)
- [K306: A split handed out a limit that dead agents' units had used up](K306-a-split-doubled-a-bound.md)
- [K307: A new shard's kept load was left out until its first epoch](K307-a-new-shards-load-was-left-out.md)
- [K308: Restoring a lost pool forgot its units' timers](K308-a-restored-pool-forgot-its-timers.md)
- [K309: A corrected `revert_ms` came back with a restore](K309-a-corrected-time-came-back.md)
- [K310: A split or a restore dropped open loads from the bounds of pay](K310-open-loads-were-dropped.md)
- [K311: A restore forgot the declared baselines that its backup had](K311-a-restore-forgot-declared-baselines.md)
- [K312: An alarm that stood in a backup never ended in the history](K312-a-backups-alarm-never-ended.md)
- [K313: A successor dropped the load of a slow unit whose agent had just died](K313-a-successor-dropped-a-dead-slow-load.md)
- [K314: A split under slow units' load strays by 41%](K314-a-split-under-slow-load-strays.md)
- [K315: Agents that died as a handover began left an heir over its share](K315-agents-died-as-a-handover-began.md)
- [K316: A slow unit's release counted, though its agent had died](K316-an-unanswered-release-counted.md)
- [K317: A planner that began during a test dropped its dead slow units' load](K317-a-new-planner-dropped-a-tested-slow-load.md)
- [K318: Quick units cancelled a slow load that had ended, or never was](K318-an-ended-slow-load-was-cancelled.md)
- [K319: A move stranded units whose agents had gone to the new pool](K319-a-move-stranded-its-units.md)
- [K320: A split emptied a pool whose slow units had never connected](K320-a-split-presumed-uninstalled-units.md)
- [K321: In a pool that was once restored, enrolling retired units again took their ratings off its power](K321-a-later-move-was-presumed-loaded.md)
- [K322: Four holes in what is presumed of slow units, and in an agent's word](K322-holes-in-presumption-and-release.md)
- [K323: Power passed its schedule by half, after all nodes restarted during a split](K323-a-spike-after-a-restart-in-a-split.md)
- [K400: An heir with no leader lost its units' stated times](K400-an-heir-with-no-leader.md)
- [K401: A period that began with a log's first segment lacked an open load](K401-first-segment-lacked-an-open-load.md)
- [K402: A backup without the catalog saved a stated time as the enrolled one](K402-stated-time-saved-as-enrolled.md)
- [K403: A restore dropped the load of a slot that had just been retired](K403-restore-dropped-a-retired-slots-load.md)
- [K404: A move dropped an unread inverter's load](K404-move-dropped-an-unread-load.md)
- [L300: A restore beside one dead node cut every pool to two replicas](L300-restore-cut-the-replicas.md)
- [L301: One confirmed table of units ended every node](L301-a-table-ended-every-node.md)
- [L302: A node whose disk hung left listings and changes unanswered for 110 s](L302-hung-disk-kept-clients-waiting.md)
- [L303: After a true `vouch --all`, the status asked for it again and hid the way out](L303-vouch-asked-for-again.md)
- [M300: An old spreadsheet cancelled a planned sale](M300-old-sheet-cancelled-a-sale.md)
- [M301: Offers sold power that was not there, or none at all](M301-offers-of-power-that-is-not-there.md)
- [M302: With a superseded statement moved away, `pay` went by an old one](M302-gap-in-the-issues.md)
- [M303: A month was issued as final though one of its days was unfinished](M303-final-month-with-an-unfinished-day.md)
- [M304: A statement from a backup cannot finish a day after which the pool rested](M304-backup-cannot-finish-a-day.md)
- [M305: New units that were enrolled as suspended hide those that left from an offer](M305-resumed-new-units-hide-leavers.md)
- [M306: In two runs, pay is just over a percent too low (open)](M306-pay-just-over-a-percent-low.md)
- [M320: A working unit that stated no limits earned no capacity pay](M320-no-limits-no-capacity-pay.md)
- [M321: A file with only the corrected row took the month back](M321-short-file-takes-the-month-back.md)
- [M322: Payments in two currencies had one id](M322-one-id-for-two-payments.md)
- [M323: Odd cents all went to a row's first quarter-hours](M323-odd-cents-to-first-quarters.md)
- [M324: An ignored column let a row of revenue count twice](M324-ignored-column-counts-a-row-twice.md)
- [M325: A stall of seconds lost a minute of availability](M325-stall-loses-a-minute.md)
- [M400: `offer` passes over a new pool's first seconds](M400-first-seconds-of-a-pool.md)
- [N300: A split was blind to the houses, and then halved the declared baseline](N300-split-blind-to-houses.md)
- [N301: Restarts forgot the houses of silent units](N301-restarts-forget-silent-houses.md)
- [N302: Late readings of the houses counted as current](N302-late-houses-counted-as-current.md)
- [N303: A baseline that a report left out counted as zero, or as unchanged](N303-left-out-baseline.md)
- [N304: With the lead turned off, silent houses vanished](N304-lead-off-forgets-silent-houses.md)
- [N305: The rest of a pool made up the houses of units that left](N305-rest-made-up-houses-that-left.md)
- [N306: Houses that moved during a failover were taken for those of silent units](N306-houses-move-in-a-failover.md)
- [N307: An outage left the houses out of a statement's bounds](N307-outage-hides-houses-from-bounds.md)
- [N308: A restart within the lead forgets that units have left or joined](N308-restart-forgets-houses-that-left.md)
- [O400: A large pool starved, and its node shed nothing](O400-a-large-pool-starved-unseen.md)
- [O401: Stale reports were dropped no faster than they could be read](O401-stale-reports-dropped-slowly.md)
- [O402: Pools that got their targets were set aside for those that did not](O402-sound-pools-set-aside.md)
- [O403: A node took all pools back because the cut had put it at ease](O403-all-pools-taken-back-at-once.md)
- [O404: A target that only tripped units would have reached has no alarm](O404-reached-by-held-power.md)
- [P300: Busy nodes gave up to 17% of the sold power unasked](P300-queued-reports-and-no-hard-bound.md)
- [P301: A successor took a third of its pool's load for lost, and gave it again](P301-a-successor-took-unrelayed-load-for-lost.md)
- [P302: Substitutes came on top of units that only seemed silent](P302-silent-units-that-hear.md)
- [P303: Small pools passed the bound when many of their units came and went](P303-small-pools-with-many-units-in-doubt.md)
- [P304: Power that outlasted the ramp to zero got no notice](P304-an-untold-tail.md)
- [P305: Load whose holds had run out went to quick units, while slow ones still gave it](P305-lapsed-load-was-given-again.md)
- [P306: The gate passed any unasked power that its baseline had](P306-the-gate-excused-unasked-power.md)
- [P307: A pool of a dozen units passed the bound when one of them was cut off](P307-one-unit-of-a-tiny-pool.md)
- [P308: After a deep fall during a split, homes swing back past a small target (open)](P308-homes-swing-back-after-a-split.md)
- [P309: Above 400 units, reports that were late again and again passed the bound](P309-late-reports-above-400-units.md)
- [P310: Tiny pools miss more targets in a maker's outage (open)](P310-tiny-pools-wait-for-silent-loads.md)
- [P390: A stopped pool with a long deadline went on sending zeros](P390-stop-under-a-long-deadline.md)
- [P400: Open targets were `met` once a table made the slow units quick](P400-slow-units-made-quick-were-met.md)
- [R300: A lost shard gave receipts for records that were never paid](R300-lost-shard-gave-receipts.md)
- [R301: The hourly backup shipped a damaged copy, and a killed run stopped the later ones](R301-damaged-backup-shipped.md)
- [R302: A backlog of late records had no budget](R302-backlog-in-one-segment.md)
- [R303: A backup without the catalog forgot former slots, and held records were never paid](R303-former-slots-lost-without-the-catalog.md)
- [R304: A backup without the catalog left out a new pool's limits and awards](R304-new-pools-limits-not-saved.md)
- [S300: An ended target came back in full, even against a manual order](S300-an-ended-target-came-back.md)
- [S301: Any stated doubt hid failed slow units](S301-doubt-hid-failed-slow-units.md)
- [S302: `alarms list` said that no pool had had an alarm, while one was dead](S302-no-alarm-listed-for-a-dead-pool.md)
- [S303: The history lacked outages, or had them last until the next target](S303-outages-missing-or-prolonged.md)
- [S304: The history and the status blamed makers that never failed](S304-sound-makers-were-blamed.md)
- [S305: A grid limit and the unfenced power were passed after units came or went](S305-a-share-grew-over-lasting-load.md)
- [S306: Slow units were sent more than their rating](S306-slow-units-passed-their-rating.md)
- [S307: Slow units passed the award](S307-slow-units-passed-the-award.md)
- [S308: Slow units' figures ignored a coming limit, and strong inverters stayed over one](S308-slow-figures-ignored-limits.md)
- [S309: Under a stop, the record stated setpoints that were never sent](S309-a-stop-stated-setpoints-never-sent.md)
- [S310: Slow units that had spent their writes counted as firm power](S310-spent-writes-counted-as-reserve.md)
- [S311: In shards, slow units took none of a schedule that stood alone](S311-shards-left-slow-units-idle.md)
- [S312: Each takeover made slow units wait their two minutes again](S312-a-takeover-restarted-the-two-minutes.md)
- [S313: Slow load stayed on beside silent units that already filled the target](S313-load-stayed-on-beside-silent-units.md)
- [S314: A withdrawn schedule came back in full](S314-a-withdrawn-schedule-came-back.md)
- [S315: True power of a pool with shards can pass its award (open)](S315-shards-pass-the-award.md)
- [X300: A house that changes under a kept setpoint puts energy outside the bounds of pay](X300-kept-setpoint-and-a-moving-house.md)
- [X301: A seller's proof names the buyer (open)](X301-sellers-proof-names-the-buyer.md)
- [X302: A slow TLS handshake backdates a later target](X302-slow-handshake-backdates-a-target.md)
- [X303: The swing of an inverter that outlives its agent is in no bound](X303-swing-of-an-orphaned-inverter.md)
- [X304: Rare reports hid commands that many units lost together](X304-rare-reports-hide-lost-commands.md)
- [X305: A restored pool knows no timer that was first stated after its backup](X305-timer-stated-after-the-backup.md)
- [X306: A kept setpoint that nobody states is delivered twice (open)](X306-timer-that-nobody-states.md)
- [X307: A plain overshoot behind late meters has no alarm of its own (open)](X307-overshoot-has-no-alarm.md)
- [X308: A warning named one target, and had the size of the next](X308-warning-has-the-next-targets-size.md)
- [X309: With a guessed baseline, a plain miss has no alarm](X309-guessed-baseline-hides-a-miss.md)
- [X310: Promised test loads never come in a pool that is small or at rest (open)](X310-test-loads-that-never-come.md)
- [X311: The drill's checker leaves out the energy of falls](X311-checker-leaves-out-falls.md)
- [X312: The desk can issue owners' statements from an export (open)](X312-desk-issues-statements.md)
- [X313: The columns that 0.8.0 added to two listings are not last](X313-new-columns-are-not-last.md)
- [X314: A group cannot read an export whose folder it may enter (open)](X314-group-cannot-read-an-export.md)
- [X315: A group's test can empty a pool that is sold](X315-group-test-empties-a-sold-pool.md)
- [X316: A trade is proposed for a stopped pool](X316-trade-for-a-stopped-pool.md)
- [X317: A full table of small whole numbers is refused (open)](X317-whole-numbers-are-refused.md)
- [X318: A period's table lacks the alarm that stands through it](X318-period-lacks-a-standing-alarm.md)
- [X319: An alarm hides a pool's manual state from the count and the filter](X319-alarm-hides-manual.md)
- [X320: An alarm's history keeps the cause of its first second (open)](X320-history-keeps-the-first-second.md)
- [X321: Owners' pages stay interim after the final run](X321-interim-pages-stay.md)
- [X322: Corrections that cancel give payouts of zero](X322-payouts-of-zero.md)
- [X323: The page of an owner in two pools does not match the transfers](X323-page-nets-two-transfers.md)
- [X324: The worst pool can have no card](X324-worst-pool-has-no-card.md)
- [X325: The dashboard shows an apostrophe before some notes](X325-note-gets-an-apostrophe.md)
- [X326: A drill's report blames a miss on the latest fault](X326-report-blames-the-latest-fault.md)
- [X327: A resume calls a sending operator silent (open)](X327-resume-calls-the-operator-silent.md)
- [X328: The rest make up for units that leave while as many join](X328-exchanged-units-are-made-up.md)
