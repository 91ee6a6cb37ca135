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

Doctored histories test the checker, not the client. So one run used a build with three safeguards broken at once:

| broken | caught by |
| --- | --- |
| The successor does not wait | `2b` (2 cases), `2c` (1,123) |
| `unconfirmed` is not streamed | `3b` (19 of 24), `3c` (2 of 7) |
| Receipts run three revisions ahead | `4b` (4,438 records lost), `4d`, `4e` |

## What it found

| fault | how it showed | fix |
| --- | --- | --- |
| After a restore, units kept the old cluster's higher `layout_version`, and reported to the wrong holders. It needs a move of a replica before the backup. | All of the first four finished runs: a pool heard 40 of 120 units with three replicas, and 48 with five. | The version leaps with the tokens. |
| A pool that was backed up before its first target got no leap at all, so units that had since seen higher tokens would refuse it. | Reading, for faults of the same kind. | Segment 0 can be restored. |
| A backup's lists of units and settings, exports, and identity files were renamed without a sync. The folders above a new archive or backup were not synced. | Reading against the rules of `fsync` and `rename`. | One class, `Durable`. Its test reads the order of syncs from the flight recorder. |
| Nodes logged `SSLProtocolException: Unexpected exception`. | Around pauses. In the JDK's source this wraps a plaintext alert, which a client sends when it gives up in mid-handshake. Session resumption, the first guess, has no part in it. | The log gives the innermost cause. |

One of the same kind is documented and not fixed: a unit enrolled after the backup keeps a slot that the restored pool
does not know, and a cloud's batch with such a slot is dropped whole. Curing it needs a rule that agents forget a slot.

Nothing was found amiss in the IEC 104 frames, windows and time tag, the Parquet pages and footer, or MQTT's CONNECT and
keep-alive. Those were read from knowledge of the standards, not with their texts at hand. MicroRaft's source was checked
for one risk: a read that joins a round of confirmation already under way would be stale after a pause. In 0.9 it waits
for the next round.

## Wrong guesses

- The first rule for "no notice can come" excused a target if a majority had been down at *any* time in its 4 s. That
  excused 13 of 62 targets in one run. A pause now counts only if it covers the last 350 ms.
- A revocation seemed to reach nodes before their `crl.pem` was copied. `pki revoke` writes it into the node folders
  beside the authority, which the audit's nodes use. The probe was wrong.
- In the very first run a node ended with nothing in its log, just as it was resumed and as the shell that had started
  the audit exited. Its exit code was not kept. Codes are now checked, and it has not happened again.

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
