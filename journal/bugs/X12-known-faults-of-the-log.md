# X12: What was known to be wrong with the log and the catalog

Found by: a reader of the documents, the journal and the tests, and the testers whose leads these are.

## Fixed

| row | what happened | page |
| --- | --- | --- |
| K1 | A wrong clock at a start erased awards and limits. | [L20](L20-wrong-clock-at-a-start.md) |
| K2 | A pool that was lost just after its first target reported no loss. | [L22](L22-lost-before-it-was-noted.md) |
| K3 | A pool that was lost during a move could not be restored. | [L26](L26-lost-in-a-move.md) |
| K5 | A late report of an earlier boot left an open record in place of the closed one. | [M21](M21-a-receipt-by-a-mark.md) |
| K8 | The catalog stopped when its only voter lost its disk. | [L56](L56-only-voter-and-its-learner.md) |
| K9 | A held change with no ticket undid a later one. It had gone before: `HeldChangeTest` passes. | [L32](L32-no-epoll.md) |
| K18 | A unit that was suspended since the backup got load in a restore. | [R75](R75-todays-tables.md) |
| K27 | Sound nodes streamed a void warning. | [N72](N72-void-warning-is-recorded.md) |
| K53 | One slow disk delayed a target. | [L58](L58-hand-over-of-a-slow-disk.md) |
| K70 | A backup without the catalog lost a move. After a restore, some deliveries were in no statement. | [L60](L60-move-lost-without-the-catalog.md), [L61](L61-deliveries-in-no-statement.md) |
| | Two nodes lost a confirmed change with one disk. | [L150](L150-a-catalog-on-one-disk-of-two.md) |
| | An empty founder took a plain `vouch`. | [L152](L152-a-plain-word-for-an-empty-disk.md) |
| K73 | A flipped byte barred a file of notices for good. | [N71](N71-flipped-bit-becomes-a-verdict.md) |

## Faults of the checks

| row | what happened | what it was |
| --- | --- | --- |
| K4 | An accepted target was not in a restored record. | The node world delivered a dead node's answer late. An answer now dies with its node's power. |
| K12 | After a restore, two pools never delivered together. | Not seen again. `KilledBackupTest` has its former check back, and passes. |
| K13 | A moved unit seemed not to be commanded again. | Seed 13012 showed it again. The unit was commanded after 2 s, and 30 times more. The audit delays that unit's reports, so each command was late, before the move too. The check allowed for that only on the way down, and now does both ways. |

## No fix is possible

| row | what happens | why | the bound that holds |
| --- | --- | --- | --- |
| K6 | A grown cluster's first node loses its data and its witness, starts cut off, and acts alone. | All that it reads and hears is as in a sound cluster of one, which must start. | It stops once it hears any node, and the cluster takes nothing of it: `OldSoleFounderTest`. |
| K7 | Most of the catalog's members are on old disks with old witnesses, and all nodes that know more are silent. | If their own list names a silent node, they wait. Otherwise they read and hear what that earlier cluster did. | `StartOfAllTest`, `OnlyReplicaAloneTest` |
| K10 | Two of three go down and one stays dead, or two sound disks wait for a full one. | A sound disk and an old one read the same, and to go on with an old one loses targets: [L13f](L13f-two-full-disks.md). | `status` names a command that ends the wait: `GivingUpTest`. |
| K11 | A second node pauses while a first has no vote. | The same two histories. To leave the first its vote would stop the pool at any restart beside a dead node. | The vote is back within a second of the node, and the wait ends with the pause: `DeadMemberTest.aSecondsSilence...`. |
| K17 | A paused or starved node sends a committed revision over 1 s after its majority is lost. | It can be held up between its last look at the clock and the write. | No unit applies it after its window: `NoFencedOutCommandIsAppliedTest`. |
| K54 | Slow links give `unknown`; a target's wait in the network, or a hidden pause, is not seen. | [N20](N20-slow-links-age-suspend.md) | None is refused or lost: `ShardsOnSlowLinksTest`. |
| K63 | A sale that gets 503 can be stored. | One of two logs has it first, and the link can fail between. | The answer says so, and it is listed as pending: `ConfirmedChangeTest.aSaleIsPending...`. |
| K69 | Most clocks are wrong together, or the only one is. | A true step and a false one look alike, and there is no other source of time. | A step is marked and never followed at once, and a restart of all takes it: `AgreedClockTest`. An only node forgets nothing by its clock: `WrongClockAtAStartTest`. |
| K73 | A notice is lost if its node crashes within a second, or is cut off and never returns. | An alarm must not wait for a disk or a majority, whose failure may be its cause. | `WarningsComeToRestTest.aWarningIsOnTheDiskWithinASecond` |
| [L31](L31-full-disk-at-a-start.md) | A full disk whose log differs from the others' before their ends needs a `vouch`. | Only a leader may replace entries, and that one cannot write a term. | `status` names it: `FullDiskAtAStartTest`. |

## Open, or not reproduced

| row | what was tried |
| --- | --- |
| K14: "Too many open files" with a thousand pools | Not reproduced. Three nodes with 1,300 idle replicas each had about 112 files open. The drill itself needs ten cores, and was not run. |
| K16: a takeover of many large logs can need 3 s | Narrowed: [L62](L62-slow-takeover.md). |
| K52: targets and setpoints refused away from faults | Not reproduced. Audit run 13012 had all 327 periods and 141 setpoints accepted, on four cores that it shared with another cluster. So had run 13010 its 16 and 7. |
| [L20](L20-wrong-clock-at-a-start.md): an alarm of a node that has just started, and a restore's leap over HTTP with none given, go by the machine's clock | Not changed. An alarm cannot wait for the time, and `tidewell restore` always gives the leap. |
| A snapshot's install does not write again the entries behind it | Not reached, in the log's seeds or at 150 moments of a disk that was taken away and put back. |

The other leads are [L33](L33-ready-without-the-catalog.md), [L51](L51-one-exception-stopped-the-rest.md), [L54](L54-a-catalog-that-hangs.md), [L55](L55-a-directory-too-large-to-send.md), [N71](N71-flipped-bit-becomes-a-verdict.md) and [X11](X11-checks-kinder-than-the-promises.md). A wrong clock at a start was not run with TLS, a sale or a test, which take their time from the same `DeskTime`.

Those two runs also broke `reached` (6 of 52 targets) and `3k` (1 of 13), as they had before.

## At the limits

Three real nodes on four cores, with no units. Each pool had 998 awards and 998 trades. A node was emptied, and then the cluster was backed up, lost and restored.

| pools | directory | the emptied node was ready after | restore |
| --- | --- | --- | --- |
| 100 | 3.4 MB | 4 s | whole |
| 26, with 47 shards each | 1.3 MB | 13 s | whole |
| 1,300 | 39 MB | 31 s | It ended with "try again" while a build shared the cores. On a new cluster with the cores free it took 38 s. |

With 1,300 pools on three cores beside twelve busy loops, two restores of two ended with 2, since the catalog lost its leader while the logs started. Run again without the loops, one restored 182 pools in two minutes with no failure, and was then stopped for time. That is [L70](L70-restore-gives-up-while-logs-start.md).

One real node on three shared cores, with a table of 2,000,000 rows and 399 MiB. It was loaded in 32 to 40 s, and one more slot was refused.

| units in service | heap | what followed |
| --- | --- | --- |
| all, in 47 shards | 8 GB | A target was accepted. A listing and a backup then failed, and said so: the node had used up its heap, and leading them all takes about 10 GB. |
| 40,000, in one log | 9 GB | `backup` ran out of its own 2.5 GB. It now decodes slots one by one, and took 43 s in 2 GB. The restore took 30 s, and gave the same listing. |

1,000 nodes were run only as catalogs in virtual time, with 1,000 pools and a leader that loses its disk: `ThousandNodesTest`.
