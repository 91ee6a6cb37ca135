# Checking the promises from outside

## The problem

The drill's units are the product's own agent, its messages come from the product's own codec, and its cluster never
changes shape while faults run. A mistake that the agent and the node share would pass, and so would one that needs two
features at once. `audit/` was therefore written from the docs and `unit.proto`, before its author read any of the
product's code. The docs were enough: its units were admitted and obeyed on the first run.

## Choices

| question | chosen | why not the other |
| --- | --- | --- |
| MQTT and protobuf | About 150 lines of its own | Stock libraries would not show whether the docs suffice, and a test machine would need packages. |
| The fence | Check when each command *expires* on its unit's clock, besides what was applied | With the successor's wait removed, 2 commands were wrongly applied in a run, and 1,123 could have been. A check of the first kind alone is nearly blind. |
| Can a check fail? | Every run doctors its own history, once for each check | Fixed examples would not notice a run that gives a check nothing to see. |
| Relays | A process of their own | In the audit's process they would delay the clocks by which notices are judged. |
| Rare moments | A mode that times faults by a target | A random run gave `5b` two cases, neither aimed at a commit, and its operator's retries hide a target that waits in a socket. |
| Slow disks | A preloaded library that delays `fsync` | A throttled device needs root. With a majority's syncs 1.5 s late it also shows, without a power loss, that acceptance waits for them. |

Doctored histories test the checker, not the client. So one run used a build with three safeguards broken at once:

| broken | caught by |
| --- | --- |
| The successor does not wait | `2b` (2 cases), `2c` (1,123) |
| `unconfirmed` is not streamed | `3b` (19 of 24), `3c` (2 of 7) |
| Receipts run three revisions ahead | `4b` (4,438 records lost), `4d`, `4e` |

The staged faults were tried on release 0.2.0 in the same way. It broke `5b` in 2 of 6 cases (15 and 71 commands, up to 1.2 s after the
cut) and `revoked` in 2 of 5, which are faults that it is known to have. It kept `3e`, so only doctoring has shown that check to fail.

## What it found

| fault | how it showed | fix |
| --- | --- | --- |
| After a restore, units kept the old cluster's higher `layout_version`, and reported to the wrong holders. It needs a move of a replica before the backup. | All of the first four finished runs: a pool heard 40 of 120 units with three replicas, and 48 with five. | The version leaps with the tokens. |
| A pool that was backed up before its first target got no leap at all, so units that had since seen higher tokens would refuse it. | Reading, for faults of the same kind. | Segment 0 can be restored. |
| A backup's lists of units and settings, exports, and identity files were renamed without a sync. The folders above a new archive or backup were not synced. | Reading against the rules of `fsync` and `rename`. | One class, `Durable`. Its test reads the order of syncs from the flight recorder. |
| Nodes logged `SSLProtocolException: Unexpected exception`. | Around pauses. In the JDK's source this wraps a plaintext alert, which a client sends when it gives up in mid-handshake. Session resumption, the first guess, has no part in it. | The log gives the innermost cause. |
| After a restore, units that were enrolled since the backup may get each other's slots. A cloud that returned later reported under the old ones until it had read its `Welcome`, and the records were stored under the wrong unit. | Not in four runs whose clouds stayed linked, since they learn the slots before any record is stored. In three of five once two clouds stayed away and a first round trip took 0.5 s. It needs a swap within one maker, which every run now has. | A restored pool doubts a slot until the link's `Welcome` has had time to arrive (`990a38d`). |
| The docs said that the record holds every notice. One from a cut-off coordinator can be missing: its entry was overwritten, or its replica left before it could log it. | 3 of 244 notices, in seeds 107 and 110. No target lacked a notice. | None: a node without a majority cannot log. The docs now say so, and `4f` excuses that case alone. |
| The docs promised an answer within about 3 s, without condition. | 42 of 2,369 attempts took 3.5 to 8.2 s, in four runs on an overloaded machine, where the audit itself stalled for over 2 s. None on 8 quiet cores. | The docs name the condition. `1f` is unchanged. |
| After a restore, a direct unit without `slots_version` could be ignored for as long as its connection lasted. | A pool heard 10 of 12 units in seeds 301, 302 and 306. Restarting a node brought some back. Units that set the field were all heard. | A unit whose `Hello` came before its enrolment is believed (`04b054e`). |

Nothing was found amiss in the IEC 104 frames, windows and time tag, the Parquet pages and footer, or MQTT's CONNECT and
keep-alive. Those were read from knowledge of the standards, not with their texts at hand. MicroRaft's source was checked
for one risk: a read that joins a round of confirmation already under way would be stale after a pause. In 0.9 it waits
for the next round.

## Wrong guesses

- The first rule for "no notice can come" excused a target if a majority had been down at *any* time in its 4 s. That
  excused 13 of 62 targets in one run. A pause now counts only if it covers the last 350 ms.
- A revocation seemed to reach nodes before their `crl.pem` was copied. `pki revoke` writes it into the node folders
  beside the authority, which the audit's nodes use. The probe was wrong.
- Twice a node ended with nothing in its log, just as it was resumed and as the shell that had started the audit exited. The
  second time its code was kept: 129, which is SIGHUP. Nodes now run in sessions of their own.
- The second rule for "no notice can come" still left out 21 of 290 targets. It excused any that was sent late, though a node
  refuses those, and counted nodes that were down before the target existed. Its count also took in targets that needed no notice.
  Now the proposer must be among the lost, and each target that is excused must get its notice late (`3d`).
- Seeds 108 and 109 seemed to lose a whole revision. The check was wrong: a coordinator moved while the pool was at rest, and sent
  zeros after the record had been fetched. The fetch is now repeated if a command comes meanwhile.
- In seed 109 one cloud stayed unheard after the restore. The likely cause is the audit's: it modelled a round trip by not reading, and so
  lost a `Welcome` that came before a disconnect. It now reads at once and delays what it has read.
- `restore` asked that a pool hears nine tenths of its units. A tenth are direct, so it passed seeds 304 and 307 with 12 and 8 unheard.
  It now asks for all. The first guess, that those units never got a new slot, was wrong: they had read their `Welcome`.
- Two new probes failed by their own fault in seeds 302 and 303. One sent a table with no rows, which was refused for that first. The other
  reused a connection in the middle of a body that it had announced.

## Runs

On one shared 32-core machine, with TLS, 150 s of targets for two pools, and 1,500 simulated units as load, at `d992547`
(seeds 31 and 32 at `b3ca3f9`). All 32 checks were `kept` in each. Faults include one brief pause of each founder to copy its disk. Rival targets make
"accepted" exceed the 150 periods, and blackouts of the whole cluster lower it.

| seed | replicas | faults | accepted | reached | left out of `3b` and `3c` |
| --- | --- | --- | --- | --- | --- |
| 21 | 3 | 24 | 153 | 142 | 12 |
| 23 | 3 | 26 | 149 | 138 | 12 |
| 26 | 3 | 22 | 152 | 144 | 5 |
| 27 | 3 | 23 | 128 | 123 | 5 |
| 24 | 5 | 26 | 147 | 139 | 4 |
| 25 | 5 | 25 | 138 | 124 | 8 |
| 31 | 3 | 23 | 144 | 136 | 8 |
| 32 | 5 | 25 | 146 | 139 | 7 |

The restart rule's cost shows in seeds 25 and 27. After a restart of the whole cluster, further faults kept one node
from being heard, and no target was accepted for about 12 s and 22 s. In seed 25 four of five replicas were in reach.

Seed 22 never started: two audits drew the same ports, so each now holds its block. Six earlier runs, with 140 faults,
broke only the restore (seeds 2 to 5) and the wrong probe of revocation (11 and 12).

With statements, proofs, IEC 104, moves, upkeep and damaged disks there are 45 checks. These runs shared an overloaded machine, but for
seed 105, which had 8 quiet cores. Seed 104 used `remote`. "Excused" counts the targets left to `3d`, and all got their late notice.

| seed | build | replicas | faults | accepted | reached | excused | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | `79aafad` | 3 | 19 | 145 | 133 | 1 | `1f` |
| 102 | `79aafad` | 4 | 14 | 125 | 104 | 3 | `1f` |
| 103 | `f1a49b0` | 5 | 23 | 200 | 179 | 2 | `1f` |
| 104 | `f1a49b0` | 5 | 10 | 134 | 130 | 3 | `1f` |
| 105 | `f1a49b0` | 3 | 18 | 110 | 98 | 1 | |
| 106 | `f1a49b0` | 3 | 7 | 57 | 56 | 0 | `restore` |
| 107 | `183e906` | 3 | 30 | 149 | 138 | 1 | `4f`; the SIGHUP |
| 108 | `183e906` | 4 | 30 | 142 | 129 | 0 | the audit's early fetch |
| 109 | `183e906` | 5 | 27 | 160 | 146 | 4 | `restore`; the audit's early fetch |
| 110 | `183e906` | 4 | 21 | 131 | 116 | 2 | `restore`, `4f` |
| 111 | `82ed424` | 5 | 15 | 78 | 68 | 1 | `restore` |
| 112 | `8754fed` | 3 | 7 | 58 | 51 | 0 | `restore` |
| 113 | `990a38d` | 3 | 6 | 63 | 58 | 0 | |
| 114 | `990a38d` | 4 | 11 | 74 | 69 | 0 | |

The last runs, with power losses where they were on six machines:

| seed | build | where | replicas | faults | broken |
| --- | --- | --- | --- | --- | --- |
| 223 | `3f47274` | one machine | 3 | 32 | |
| 224, 225 | `3f47274` | one machine | 4, 5 | | No verdict. The added node would not start, probably since the audit's ports lay in that machine's ephemeral range. |
| 231 | `3f47274` | six machines | 5 | 14 | `retire`: a retired unit that had missed commands was probed for ever. |
| 231 | `07d8738` | six machines | 5 | 14 | |
| 224, 225 | `07d8738` | one machine | 4, 5 | 32 each | `1f`, and not from starvation: each replica that a target was forwarded to got a full patience. |
| 232 | `9ca645d` | six machines | 5 | 14 | |
| 233 | `9ca645d` | one machine | 3 | 31 | `1f`, 9 of 572 answers, while a build and two other audits started on its cores. |
| 224, 225, 233 | `a13f7d9` | one machine | 4, 5, 3 | 28, 31, 32 | |

With staged faults, limits and wrong requests there are 56 checks. These runs had 4 cores, and all but 301, 308 and the last two shared them
with a second cluster. "Stall" is the audit's own longest.

| seed | build | mode | replicas | faults | stall | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 301 | `b54049e` | `local`, the 45 earlier checks | 3 | 30 | 0.07 s | `restore` |
| 302 | `230a163` | `local` | 3 | 32 | 0.08 s | `restore`; the two wrong probes |
| 303 | `230a163` | `staged` | 3 | 33 | 0.07 s | the two wrong probes |
| 304 | `f040248` | `local` | 5 | 31 | 1.15 s | `1f`, 1 of 570 answers (3.7 s), during that stall |
| 305 | 0.2.0 | `staged` | 3 | 33 | 0.18 s | `5b`, `revoked` |
| 306 | `20f9bd5` | `local`, 60 s | 3 | 15 | 0.03 s | `restore` |
| 307 | `20f9bd5` | `local`, 30 s | 3 | 10 | 0.02 s | None, but `5b` was blind: its only node had sent no command. Such a case no longer counts. |
| 308 | `cb72370` | `staged` | 5 | 33 | 0.41 s | |
| 309 | `04b054e` | `local`, 30 s | 3 | 8 | 0.19 s | `1f`, 5 of 307 answers (up to 3.74 s), just after all four nodes had started anew |
| 310 | `04b054e` | `local`, 30 s, every unit with `slots_version` | 3 | 8 | 0.27 s | |
| 311 | `04b054e` | `local` | 3 | 29 | 0.30 s | `1f`, 1 of 605 answers (3.5002 s), asked 0.7 s after its node was up from a restart of all |
| 312 | `04b054e` | `staged` | 3 | 33 | 0.17 s | |

In seeds 309 and 311 `1f` broke while four cold JVMs started on four cores. Since `e348b01` a node counts its time for an answer
from the target's arrival.

### Release 0.3.0

Each run on one machine had 8 quiet cores. `1f` held in all, but that is twice the cores on which it broke, so these runs do not
show that the fix alone mended it. Seed 411 comes closest: three nodes, and later five, started cold on 2 cores each.

| seed | build | mode | replicas | faults | accepted | reached | excused | stall | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 401 | `0f5d2f7` | `local` | 3 | 31 | 176 | 158 | 1 | 0.10 s | |
| 402 | `0f5d2f7` | `local` | 5 | 33 | 165 | 157 | 2 | 0.17 s | |
| 403 | `0f5d2f7` | `staged` | 3 | 33 | 204 | 165 | 6 | 0.18 s | |
| 404 | `0f5d2f7` | `staged` | 5 | 33 | 212 | 183 | 6 | 0.27 s | |
| 405 | `0f5d2f7` | `local` | 4 | | | | | | No verdict: see below. |
| 406 | `0f5d2f7` | `local` | 3 | 29 | 164 | 146 | 6 | 0.08 s | |
| 407 | `0f5d2f7` | `local` | 4 | 30 | 166 | 156 | 1 | 0.17 s | |
| 408 | `ab50d87` | `local` | 3 | 34 | 166 | 159 | 5 | 0.13 s | |
| 409 | `ab50d87` | `local` | 5 | 32 | 172 | 157 | 5 | 0.10 s | |
| 410 | `ab50d87` | `staged` | 3 | 33 | 211 | 195 | 3 | 0.05 s | |
| 411 | `ab50d87` | `remote` | 5 | 15 | 198 | 171 | 2 | 0.12 s | |
| 501 | `6461294` | `local` | 3 | 31 | 169 | 153 | 5 | 0.02 s | |
| 502 | `6461294` | `staged` | 3 | 33 | 205 | 182 | 3 | 0.11 s | |

Seed 411 had six dispatch machines, one for the audit, and one for 6,000 simulated units. Meanwhile a node was added, and another
drained and removed. Heartbeats between the machines timed the faults, and the history was judged with that table:

- five power losses, one of three nodes at once and one of all five founders, and a sixth with an emptied disk;
- three pauses, one of a majority;
- three partitions both ways, and one in each single direction;
- 20 s with a round trip of 120 ms and 5% loss between two halves of the cluster.

Two things were seen that break no promise, and are not mended:

- A node can list a new pool a moment after another has confirmed it. That ended seed 405 in its set-up, which now waits for the listing.
  Of four nodes one lagged, in 6 of 6 tries, by 0.07 to 0.39 s. No node lagged behind a change that it had taken itself.
- In seed 411 `backup` twice waited about two minutes for a node that had lost power and was back in 5 s. Its message then blamed
  the port or `--tls`. The next backup went on from there, and verified. So only two exports ran among that run's faults.

Seed 503 (`local`, 3 replicas, 32 faults, the code of `2050ba3`) kept the five promises, and broke `revoked` in one probe of five: a node that had
just been restarted did not answer the operator who was not revoked. The probe now records its replies. That node gives `RemoteDisconnected` on the
connection that died with it, and 200 on a new one. The revoked operator gets 403. So the fault was the audit's.

## Release 0.4.0

The new checks were written from the docs, before any of the code that they judge was read. On 0.3.0 (seed 615) `answers` broke `3f`, `3h`, `owners`, `times`,
`stray`, `standing`, `slow-links`, `seq`, `clock`, `impossible`, `privacy`, `status` and `awards`. Only doctoring has shown `3g`, `5c`, `rejoin` and `upgrade` to fail.
0.3.0 kept `3e` through six double hiccups, so that ambush is not known to be sharp enough.

### Checks that were replaced

| check | why | what it asks now |
| --- | --- | --- |
| `vouch` | A node that died a second earlier is no longer waited for (seed 602). | The same, of nodes that die together. `rejoin` asks that dispatch resumes in the other case. |
| `rights` | The roster holds owners. | 403 for the operator. A forged report goes to its bucket's holder, since another drops it without a word. |
| `figures` | `delivered_*` is now rebuilt. | The same exact sums of `metered_*`, and `paid` holds `delivered_*` against true power. |
| `sealed`, `statements` | An upgrade adds columns, and only a statement's own release makes it again. | Every earlier column is unchanged, and no statement is rewritten. |
| `proved` | A unit may change hands. | Only its rightful owners. `owners` checks each row. |

### What it found

| fault | seeds | outcome |
| --- | --- | --- |
| A `Hello` with a large unknown field was refused. | 601 to 625 | Mended (`3c4bce37`). |
| After a restart of all, a pool at zero was `unconfirmed` and not `short`. `restored` and `unconfirmed` came in turn. | 611 | Mended (`3c8de9b1`). |
| Units that stood at their limit were sent zero every 4 s, so a short pool sawed between 120 and 74 kW. It took meters without noise. | 611 | Mended (`e4dea631`). No check caught it: it showed in a trace. |
| At a round trip of 0.8 s one pool accepted nothing for six periods. With shards 9 of 21 periods were accepted. | 611, 623 | Better (`e503e07e`, `3c8de9b1`): 0 or 1 of 16 periods is lost, and with shards up to 3. `slow-links` still breaks. |
| The paid energy was up to 1.0% over the truth, in both directions at once, with late commands. | 631, 634, 702, 705 | Partly mended (`0d28d7ab`). It is still 0.6 to 0.7% in 711 and 716, 1.2% in 721 with no stall, and 2.6% in 715, where the audit's own stalls of 1.9 s can explain it. |
| A pool with shards swings about 2% of its sold power past zero as it winds down. Shards offset slow units with setpoints of the other sign. | 642, 712 | Open. No pool with one log did. |
| A notice was streamed and not logged, though the epoch has one of the other kind. In 637 its node was healthy. In 715 the pool could commit nothing. | 637, 715 | Open. |
| A pool that had recovered stayed `unconfirmed` for 12 s, with no `restored`. | 631, 632, 641 | Open. It errs on the safe side. |

### Wrong guesses

- The audit's stalls grew with its history, which pointed to its own garbage collections. With the full ones off, stalls of 1 to 3 s still came on the crowded machine.
- `stray` first counted the stalls of units' links that outlast the last target. Targets now go on for 15 s after the last mishap, as a drill ends its events.
- `3h` broke in seed 705. It took a restarted node for reachable once its process was launched, though every stream stayed silent for 8 s, which is the operator's
  own alarm. A node now counts as down until its first heartbeat, and excuses a lapse only if that comes after the deadline. The history was judged again, not rerun.
- Seed 613 upgraded only one node, since the audit left its own signal file behind. Seed 636 never started, for a wrong option of the audit's.

### Runs

All shared 32 cores with much else, at a load of 50 to 190, with 600 simulated units as load (1,500 in 601 and 602). `heartbeat` broke by up to 0.3 s in about half of them,
and is left out below. So is the large `Hello`.

| seed | build | mode | faults | stall | broken |
| --- | --- | --- | --- | --- | --- |
| 601, 602 | `fe8d817` | `local`, `staged` | 32, 33 | 0.4 s | the checks that were replaced |
| 611 | `e1fde2e` | `answers` | 23 | 0.8 s | `slow-links`, `status`, `stray`, the old `proved` |
| 612 | `e1fde2e` | `rejoin` | 35 | 0.3 s | |
| 614 | `e1fde2e` | `local`, shards | 27 | 0.4 s | `stray`; two probes that knew no shards |
| 621 | `e5b93a3` | `upgrade` | 7 | 1.1 s | |
| 622 | `e5b93a3` | `local`, split | 27 | 1.0 s | `stray`, 2.7% beyond the target; `3f` once, raised in time and read during a stall |
| 623 | `e5b93a3` | `answers`, shards | 23 | 0.8 s | `slow-links`; `3f` twice, in the same way; a repeat after 4.19 s |
| 624, 625 | `e5b93a3` | `staged`, `rejoin`, shards | 33, 35 | 0.9 s | |
| 631, 632 | `3c8de9b1` | `answers`, and with shards | 23 each | 0.5 s | `paid`, `standing`; `standing`, `slow-links` |
| 633 | `3c8de9b1` | `local`, shards, 5 replicas | 29 | 2.8 s | |
| 634 | `3c8de9b1` | `rejoin`, 5 replicas | 31 | 0.8 s | `paid` |
| 635 | `3c8de9b1` | `upgrade` | 7 | 0.7 s | |
| 637 | `3c8de9b1` | `local`, 6 founders, shards | 29 | 0.4 s | `4f` |
| 641, 642 | `be265c80` | `answers`, and with shards | 23 each | 0.4 s | `standing`, `slow-links`; `stray`, `slow-links` |
| 701 | `762ea28a` | `local` | 24 | 1.2 s | `limits` |
| 702 | `762ea28a` | `local`, 6 founders, shards | 26 | 1.8 s | `paid` |
| 703, 704 | `762ea28a` | `staged`, `answers` | 33, 23 | 1.5 s | |
| 705 | `762ea28a` | `answers`, shards | 23 | 0.5 s | `1f` (4.5 s, from a node that had just started), `paid`, `limits`, `slow-links`; the first `3h` |
| 706, 707 | `762ea28a` | `rejoin`, `upgrade` | 35, 7 | 0.8 s | |
| 711 | `0d28d7ab` | `local`, split | 26 | 1.3 s | `paid` |
| 712 | `0d28d7ab` | `staged`, shards | 33 | 1.0 s | `stray` |
| 713 | `0d28d7ab` | `rejoin`, shards | 35 | 0.9 s | |
| 714 | `0d28d7ab` | `answers` | 23 | 0.6 s | `slow-links`; `status`, for one sound unit that was listed as `commands_lost` |
| 715 | `0d28d7ab` | `local`, 5 replicas | 29 | 2.5 s | `4f`, `paid` |
| 716 | `0d28d7ab` | `local`, 4 replicas | 29 | 1.6 s | `paid` |
| 721, 722 | `339ac49c` | `local` for 50 s, and with shards, as the machine grew quiet | 11, 14 | 0.1 s | `paid` in 721 |

In 701 and 705 a flood of 600 packets drew no DISCONNECT that could be read within 2 s. A lone node of `0d28d7ab` gave one 40 times of 40, so the cause is not known.
None of these runs had separate machines, a real power loss, or slow meters.

## After the last fixes of 0.4.0

The planner's last changes came after those runs, so two more ran on f576f73c, beside the test suite: `local` with seed 801 (32 faults) and `answers` with seed 802 (23 faults).
Both kept the five promises, and each broke one lesser check. Neither was run again.

| check | what happened |
| --- | --- |
| `paid` | One pool was paid 0.75% more than its true downward energy. |
| `standing` | In two scenes the pool recovered from a shortfall, and `restored` did not come in time. The warning stood, so this errs on the safe side. It is not traced. The audit's meters have no noise, so units that are left with a ceiling may prove nothing. |

## Real hardware, steps, moves and schedules

Until now the audit's units had prompt meters, so it could not see what a late one hides. Its own batteries, meters and agents were written
from the unit protocol, with figures of their own.

| question | chosen | why not the other |
| --- | --- | --- |
| True power | A closed form for each move, with a complex pole where it rings | Stepping would tie the truth to the audit's own stalls, and a late register needs the energy of past instants. |
| A pool with no current meter | One of the two, by the seed | Quick units with exact meters carry most of a signal, and would prove it alone. |
| Links in `steps` | All quick, and no chance mishap | With 8% of the links slow, 1 of 152 reached targets was `met` (seed 901). A false verdict cannot show among notices. |
| The schedule | The checks of power take each epoch's from the record, and one check holds that against the trades | A model of the ramp is unsure by a failover's length, which is more than a band. |

**The checks of `met` stay weak on real hardware.** In the pool with only late meters, 13 of 119 reached targets were `met` even with calm links and 300 units (seed 908).
That no miss was silent there says little about pools of thousands, whose verdicts are bolder. The drills judge those.

### What it found

| fault | seeds | outcome |
| --- | --- | --- |
| `short` was told of a target that power had held for up to 3.6 s, sized by the way toward the next one. | 902, 903, 905 | Mended: not seen in 907 to 909. |
| A follower that had just restarted told `short` by all the power that it had not yet heard: 769 kW of 1,060, with the pool on its target. | 908 | Mended: it says `unconfirmed`, and the same seed has since kept `3i`. |
| A pool near zero stands on units that oppose each other. They come off at different times as it winds down, and power strays by up to 5.3% of what was sold. | 901, 902, 907 | Open. It came again after the first fix, in 907, where it also left the corridor for 4.2 s after `operator_silent`. 908 and 909 kept `stray`. |
| When all units fail without saying so, `short` gives 36 to 64% of the true lack 10 s later. | 903, 909 | Open. |
| `restored` does not come within 8 s of a recovery. | 903, 909 | Open with late meters and 120 units. Mended for exact meters (seed 802). |
| With shards, at a round trip of 0.8 s, 1 of 16 periods got `unknown`. Its neighbours were accepted after 3.4 s. | 909 | Open. |
| A dead node's replicas stopped moving for three minutes when other nodes restarted meanwhile. It still held three logs 8 minutes after its death. | 911 | Open. A restarted catalog leader counts the three minutes anew. |
| The stream's comment came every second, and so 4 in 10 came later than promised. | most | Mended: it comes every 0.5 s. |
| 24 copies of commands had a hold of over 10,000 ms, such as 10,060, in a pool with shards on starved cores. An agent that keeps the rule `hold` ends them at 10 s. | 912 | Mended (`ba7b78ce`). The longest hold left out its jitter, so with the widest window it could be 10.2 s on any machine. |
| A pool was paid 1.4% over its true energy. | 901 | Kept in 905 to 909, but it came again on the release's build. |

### Checks that were changed

| check | why | what it asks now |
| --- | --- | --- |
| `3h` | It asked for a second notice when power came back to zero after `operator_silent` (seed 907). | Power between the last target and none is no lapse then. Any other still is, and the other lapse of that run stays broken. |
| `1a` to `1c`, `3a` to `3h`, `paid` | A pool may have a schedule. | The same of the sum. A `carried_on` epoch needs no attempt, in a pool with trades only. |
| `figures` | The docs give an owner's share of a schedule only in outline. | The same, but for `requested_*_kwh` in a pool with trades. |
| `4a`, `rate` | Keep-alives have no row. | `4g` asks that of them. `rate` counts them. |

### Wrong guesses

- Seed 905 seemed to leave a dead node's replicas where they were. The audit had asked a drained node for the coordinator, got no answer, and killed a node that held nothing.
- Faults in a split were first timed from each shard's listing. All are listed at once, and take their units in turn, so only the first handover was hit.

### Runs

On three cores of a shared machine, with TLS, and 300 or 600 simulated units as load.

| seed | build | mode | hardware | faults | stall | broken, beside `heartbeat` |
| --- | --- | --- | --- | --- | --- | --- |
| 901 | `30fed920` | `local` | real | 26 | 0.4 s | `paid`, `stray` |
| 902 | `30fed920` | `steps`, slow links | real | 24 | 0.1 s | `stray`, `3i` |
| 903 | `30fed920` | `answers` | real | 23 | 0.3 s | `1f` (up to 4.3 s, just after a restart of all), `standing`, `status` (a sound unit as `not_following`), `3i` |
| 904 | `30fed920` | `steps`, 400 units | real | 24 | 1.4 s | |
| 910 | `4195cb19` | `remote` on loopback, shards | real | 0 | 1.4 s | `stray`, `3i` |
| 905 | `4195cb19` | `moves` | real | 13 | 0.8 s | `3i`; the wrong victim |
| 906 | `cd9fd72d` | `schedule` | ideal | 7 | 0.8 s | |
| 907 | `cd9fd72d` | `upgrade` from 0.3.0 | real | 7 | 0.2 s | `stray`, `3h` |
| 908 | `dc7e2177` | `steps`, 300 units | real | 24 | 0.3 s | `3i` |
| 909 | `9bc9f810` | `answers`, shards | real | 23 | 0.3 s | `standing`, `slow-links` |
| 911 | `fd52a862` | `moves` | ideal | | | No verdict: stopped after 23 minutes, as it compared the record. The mending had timed out. |
| 912 | `fd52a862` | `upgrade` from `30fed920`, shards | ideal | 7 | 3.7 s | `hold`, `1f`, `3f`, `3i`, `upgrade` (2 of 57) |

901 and 904 were judged before `3i` was written. 911 and 912 shared their cores, which was a mistake: 912 took 20 minutes, and says nothing of timing.
Its stored data, backup and exports opened whole. The two probes that broke wait for new targets of the load, whose 400 s had run out. Its six false `short` were not traced.

## The build of 0.4.0, on one machine and on eight

Fourteen runs on `904277c3`, all with TLS, each run once and judged by unchanged checks. Two changes to restoring came later (`0b63ef8d`, `7bb572ca`), and are not audited.

| promise | verdict, through 256 faults |
| --- | --- |
| 1. An accepted target is kept | Kept: 8,366 acceptances. |
| 2. Order and the fence | Kept: 2.3 million commands had a successor, and 113,314 keep-alives. |
| 3. Allocated, or told in time | No silent miss in 436, no false `met` or `restored` in 1,586, no untold lapse in 81. **One verdict of 3,435 was 0.11 s late, and 19 `short` of 350 were false**, 14 of them while an earlier build still ran. |
| 4. The record | Kept: 1.9 million commands and 928,408 deliveries. **One notice of 3,384 is missing from it, and the paid energy was off in 4 sums of 56.** |
| 5. A minority refuses | Kept: 1,826 cases. |
| What 0.3.0 stored opens whole | Kept in 907: its data, backup and exports. So did those of `30fed920`, with shards, in 912. |
| Programs for 0.3.0 keep working | Kept in 907, through an upgrade in turn that cost no target. All 57 probes of the two promises held. |

The faults were 98 pauses, 49 kills, 30 partitions, 13 power losses, 22 empty, old or damaged disks, 4 slow or full ones, 10 wrong clocks, 18 failures of units,
4 slow links, 6 rolling restarts and 2 spells of mixed builds. An outage that reached the machines over more than 0.5 s counts as two.

### Runs

On one machine each run had three cores of its own, and 300 simulated units as load.

| seed | mode | hardware | faults | stall | broken |
| --- | --- | --- | --- | --- | --- |
| 802 | `answers` | ideal | 23 | 0.2 s | `1f`, `3i`, `status` |
| 901 | `local` | real | 23 | 0.2 s | `1f`, `stray` |
| 906 | `schedule` | ideal | 7 | 0.2 s | `1f`, `scheduled` |
| 907 | `upgrade` from 0.3.0 | real | 7 | 0.3 s | `1f`, `paid`, `stray` |
| 908 | `steps`, 300 units | real | 24 | 0.3 s | |
| 909 | `answers`, shards | real | 23 | 0.3 s | `1f`, `paid`, `stray`, `standing`, `status`, `awards` |
| 912 | `upgrade` from `30fed920`, shards | ideal | 7 | 0.8 s | `3i`, `restart`, `upgrade` |
| 913 | `staged`, shards | real | 33 | 0.2 s | `3f`, `stray` |
| 914 | `rejoin`, shards | ideal | 35 | 0.2 s | `3i` |
| 915 | `schedule`, shards | ideal | 7 | 0.2 s | `scheduled` |
| 916 | `local`, 5 founders, shards | ideal | 21 | 0.6 s | `1f`, `4f` |
| 917 | `steps`, shards | ideal | 24 | 0.2 s | `3i` |
| 921 | `remote`, 3 replicas, shards, 200 units | real | 13 | 0.1 s | `paid` |
| 922 | `remote`, 5 replicas, a split | real | 9 | 0.02 s | `3i`, `stray` |

921 and 922 had eight virtual machines: five founders, a spare, the audit, and 3,000 simulated units. Two nodes had 2 cores, and the other machines 8.
A power loss there kills the programs without closing their connections, and drops every write that was not synced. There were ten outages.
Three took all six nodes within a second, and two more took three. After two of them one and two disks were lost.
In each run the spare was added and a founder drained meanwhile. In 921 two nodes also sent 150 ms late and lost 2% of their packets, for 20 s, which is not counted.

### What broke

All of it is open.

| check | seeds | what happened |
| --- | --- | --- |
| `3f` | 913 | All nodes were paused for 5.3 s, and the target came 1.3 s before they woke. Its `short` was raised at 2.0 s. It was read at 3.8 s among the notices, but at 4.11 s among the verdicts. |
| `3i` | 802, 914, 917, 922 | Five `short` for targets that power had held for 1.4 to 1.9 s. In 802 a node had woken from a pause 0.05 s before, and the others had said `met`. In 922 it had left a partition a second before. The others are not traced. |
| `3i` | 912 | Fourteen, all before the last node was upgraded. `30fed920` is known to tell them. |
| `4f` | 916 | An `unconfirmed` was streamed by a healthy coordinator, and the record has only that epoch's `short`. Seeds 637 and 715 had the same. |
| `paid` | 907, 909 | Downward energy was paid 0.6%, 0.8% and 1.6% over the truth. |
| `paid` | 921 | One pool was paid 88% of its 4.16 kWh upward, and 97% of its 22.2 kWh downward. No record is missing, and the net is within 1.1%. Not traced. |
| `stray` | 901, 907, 909, 913, 922 | 1.2 to 1.4% of what was sold beyond the target, and in 922 2.5% past zero. It was up to 5.3%. Only real hardware shows it, in five runs of seven. |
| `standing` | 909 | `restored` stayed away, and a `short` gave 158 kW of 271. With exact meters (802) all eleven probes held. |
| `scheduled` | 906, 915 | The statement is 0.09 kWh under the audit's sum. In 915 a restart of all left 12.8 s with no revision. A statement ends the schedule 10 s after the last one, and the audit counts on, which is just that much. True power was zero by then, so the statement is the nearer. The docs do not give the rule. |
| `1f` | 802, 901, 906, 907, 909, 916 | 27 of 12,506 answers took over 3.5 s, one of them 5.8 s. None did on separate machines. |
| `status` | 802, 909 | One unit that never follows was not listed, and one sound unit was. |
| `awards` | 909 | Power was at -136 kW under an award of -131 kW, in the one sample that the probe takes. |
| `restart` | 912 | One target got `unknown` as the second rolling restart began. |
| `upgrade` | 912 | The earlier example agent got no further command. It was asked about when the load's 400 s of targets had run out, which is the likely cause. |

In 921 `backup` again waited two minutes for a node that had lost power, and then blamed the port or `--tls`.

`heartbeat` and `hold` were kept in every run. `slow-links` was kept in 802 and 909, with no change aimed at it, so one lost period in 16 may come again.

### What these runs do not show

- `moves` was not run. A dead node's mending still pauses when the catalog's leader restarts.
- In 921 and 922 one of 326 first verdicts of reached targets was `met`. So separate machines say nearly nothing of false ones.
- No machine of its own had a wrong clock, a slow disk or an upgrade.
- `1a` to `1c` do not compare a `carried_on` epoch's target with the one before it, and `figures` leaves out an owner's requested energy in a pool with trades.

### After the last fixes

Three fixes came after those runs: two to restoring, and [one to the inference of a loss](hidden-losses.md#a-reversal-hid-the-units-that-were-spared). Three more runs followed, on one machine. Each kept the five promises, with no false verdict.

| seed | commit | mode | faults | broken |
| --- | --- | --- | --- | --- |
| 931 | 540a25cf | `local` | 23 | `1f`, in 8 of 848 answers, on three cores |
| 932 | bce34e11 | `local`, real hardware | 30 | `1f` once; `stray`, 2.3% of the sold power |
| 933 | bce34e11 | `steps`, real hardware | 24 | `paid`, 1.0% high downward |

## Release 0.8.0

### Runs on starved nodes

The first sixteen runs (seeds 16001 to 16030, on 32abf83a to 99fb2a9d) were made three or four at once on five cores. Nodes took 15 s to start, lost their coordinators with no fault, and set pools aside. Those runs broke 26 promises.
They count for no verdict now, and their list is in `audit/promises.md` of 3d90f0b2. Each breach was sorted by its saved history, and each mode was run again on three or four cores of its own.

| promises | checks | kind | what the histories show |
| --- | --- | --- | --- |
| E2, B10, C14, C17 | `1j`, `iec-taken`, `1f`, `heartbeat` | starved | Nearly all lie in the first 30 s of a cold cluster, or within 35 s of a restart or a pause. Many refusals name the lack of processor. Of the refused IEC 104 setpoints, three after a hung disk (16010) and one 43 s after a kill (16014) have no such cause that was traced. |
| A16, E3 | `rejoin` | a fault that only starving showed; mended | A pool that was set aside did not take a dead node's vote away, and stood for 37 s. |
| D15 | `available` | the same, but for two runs that were the audit's fault | [M201](../bugs/M201-silent-in-a-pool-that-was-set-aside.md). The audit had judged a minute that ended after its own history. |
| D22 | `minutes` | starved | The pool was set aside in that minute's last 12 s. The manual now says that such a minute is missing. |
| C24, C50, A123 | `3q`, `episodes`, `alarm-log` | faults that only starving showed; mended | An alarm was taken back with no readings, and one episode had two ids. The audit had also expected a node's own `no_coordinator` in the record. |
| C15, C29 | `3m` | starved | A node lost its office, and warned under an epoch that went to another target. Such a warning now has `epoch_unconfirmed`. |
| R1, C20, D13 | `reached`, `traded` | one miss each, on starved nodes | Both were warned of. |
| C19 | `stray` | real | Power passed the last target by 1.4 and 1.8% of what was sold. It does so on sound nodes too. The third case followed 20 s with no coordinator. |
| D2, D6, D18 | `exact`, `narrow`, `pjm` | real | The truth always lay within the bounds. The best figure is low by what a reboot loses after its last note, and some bounds are wide. |
| D14 | `awards` | real; mended | The pool steered 3.75% under its award. |
| C22, F6, E1 | `mistakes`, `logs` | the audit's | It sent a key that had become valid, and did not know a message about damage that it had caused. |
| F1, F2 | `status` | the audit's | Four of its five failed units had no load for 16 s or more, so nothing could show that they had failed. The fifth had 6.6 s of load, a part of it while its power still fell. |

### Checks that were made strict again

- **`status`** had been changed to judge a failed unit only if it happened to get 750 W for 11 s or more, and only after 40 s. A run could pass with no case. It now fails five units that have a load, asks after 20 s, and uses the manual's 600 W and 6 s. One of them must be listed.
- **`narrow`** had stopped covering agents with no `counter_lead_ms`. `--agents undated` brings them back. `narrow` holds them to the widest figure of today's manual, and `undated` to the 1% of 0.7.0.
- **`3m`** allowed a wrong epoch near a fault. It now demands `epoch_unconfirmed` as well. The first version of that change shifted a slice in `streams`, which then failed in two runs. Their saved histories were judged again.
- **`joined`** is new. It asks that a shard steers each unit that was enrolled during a split.

### What the old reproductions found

The scripts that reproduce earlier bugs found one that had come back: one unit's doubt again widened its pool's bounds to a hundred times the energy ([M231](../bugs/M231-a-doubt-from-before-the-pool.md)). It was mended, and its script passes.

116 of the 212 scripts passed, on builds from 18c182dd to 04ca4e2f. Nearly all others were not run. Four kinds of script had gone stale by changes that the changelog names:
a battery class with no `revert_ms`, a cluster of two nodes, a label that is changed for the past, and a model of an inverter whose clock stands still during the trial of its revert timer. All but the one with the label passed once they were adapted. Three more set up no case on busy cores, and were not traced.
