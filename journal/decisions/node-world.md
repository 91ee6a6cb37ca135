# One seeded world runs the whole node

## The problem

Most of the 345 bugs on record lay where two features met, such as a split and a restore. Six harnesses ran in virtual time, and each faked the neighbours of its part.
None ran `node/`, and backups and restores ran only in real time. The data path and the log are to be redesigned, and nothing would guard the seams.

## Options

The node's core was the easy part: it takes a `Machine` and `Peers`, and `Node` adds sockets. The hard part was what users touch. Routes and commands block, on the JDK's clock and threads.
The first three were compared on paper.

| | why not |
| --- | --- |
| Call the catalog and the replicas directly | It skips the code that dates, forwards and retries, and all of backup and restore. Both finds in backups lay there. |
| Rewrite routes and commands as state machines | Some 6,000 lines, for the test's sake alone, and each harder to read. |
| Pass a clock and a way to wait into each of them | About twenty files, and each new wait would have to remember it. |
| Load them with the JDK's calls redirected, and run their threads one at a time | Chosen. The product has no switch for it, and `tidewell restore` runs as it ships. |

A blocking call runs on a virtual thread whose scheduler is the timeline. That needs one private constructor of the JDK, and may break with a new one.
A thread that waits for a lock of the JVM's, which another seed may hold, keeps its turn. Otherwise seeds that run side by side would not replay.

Data folders are real files in memory, since a node lists and moves its logs' folders. A file system of our own would also tear writes outside the logs. It would have meant replacing every `File` in the product, and is left for later.

## What it found in the code of its day

In about 2,000 seeds:

| | |
| --- | --- |
| [R24](../bugs/R24-checkpoint-of-a-failed-pool.md) | A backup that failed for one pool, with the catalog down, no longer verified. |
| [R25](../bugs/R25-the-backups-sign.md) | A restored pool followed a target with the backup's sign. The world then also caught the first fix, which could make a restore wait for ever. |
| A change of the planner, within minutes | Lowering `keep_target_ms` under a target that had stood for 32 s made the coordinator's replica fail. 2 of the first 13 seeds had it. |

## What it found while the node was redesigned

| | |
| --- | --- |
| [M3j](../bugs/M3j-passed-back-by-a-deposed-leader.md) | A deposed leader had records stored under a second slot. |
| [M3k](../bugs/M3k-a-new-slot-under-a-target-that-ran-out.md) | A returning unit applied commands out of order. |
| [R26](../bugs/R26-founded-by-the-former-founders.md) | A lost pool was founded again with a member that had left. |
| [R27](../bugs/R27-a-second-restore-of-an-unused-pool.md) | A restore could not be finished. |
| [R28](../bugs/R28-a-disk-with-an-unlisted-founder.md) | A disk from before a restore made the catalog throw. |
| [R29](../bugs/R29-a-cloud-that-was-ahead.md) | A replica that was behind closed an honest link. |
| In code of the same hour | A node with no replica let a deadline pass in silence. A stopped pool loaded the units of a test. Seconds of the series were outside their bounds, or falsely `good`. |

The first six were old. No failure was traced to flat rows, shared syncs or the node's beats.

| commit | c884d76b | 81e086c3 | 9f4450be | c27f543d | 174acd62 | 84e9a779 | 15fa5201 | 4679d32e |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seeds | 282 | 807 | 1,183 | 1,040 | 475 | 191 | 543 | 292 |
| failed | 24 | 1 | 3 | 4 | 11 | 2 | 3 | 0 |

New features and checks kept coming, so no commit had enough seeds to show a rate under 1 in 1,000.

## Statements

The first check asked for true energy between `_low` and `_high` in each direction, and found [M19](../bugs/M19-reversals-with-no-ramp.md).

## Markets

`NodesInMarketsTest` runs the same world with each pool under a market's settings, awards as bids, labels and an export. It has seeds of its own, so that no other seed draws otherwise.
Its first run found that a change cannot be redirected, since its ticket is one node's. A pool that loses every disk within a deadline of five minutes gives no verdict on its open targets, which the checker allows.
The world has no TLS, and so no identity table.

## Past bugs that it finds again

`UndoneFixesTest` takes a fix out of today's source. The count is of seeds, from 0 up to the first that fails in the bug's way and passes with the fix.
Each is one search, made while the code and the world still changed. Where a search was repeated, every count is given.

| bug | what met | seeds |
| --- | --- | --- |
| [L5](../bugs/L5-death-during-a-move.md) | a dead node and a move of replicas | 2, 2, 8 |
| [L12](../bugs/L12-current-listings.md) | a change and a node that is behind | 17 |
| [L19](../bugs/L19-confirmed-and-not-followed.md) | a sale and a pool that has yet to learn it | 50 |
| [M3](../bugs/M3-former-slot.md) | a new slot and records that a unit holds | 42, 42, 42 |
| [M3c](../bugs/M3c-new-slot-never-told.md) | a new slot and a link that stays | 3, 5, 12, 12 |
| [N3](../bugs/N3-blind-replicas.md) | a restart and a standing target | 20, 16 |
| [N3f](../bugs/N3f-no-replica-and-only-heartbeats.md) | a node with no replica and a pool that is down | 44 in one search, and none in three others of 48, 82 and 260, so the test leaves it out |
| [N15](../bugs/N15-owed-notices.md) | a restart of all and open targets | 4, 4 |
| [R2](../bugs/R2-whole-fleet.md) | a restore and a schedule | 25 |
| [R6](../bugs/R6-lost-pool.md) | a lost pool and an operator who goes on | 7, 17 |
| [R16](../bugs/R16-refused-after-a-restore.md) | a restore and late records | 4, 4 |
| [R17](../bugs/R17-lost-after-a-move.md) | a move of replicas and a lost pool | 4, 34 |

N15 and R2 were found only after a check was added for each: that every target gets a verdict, and that schedules last. L5 needed all of its fix undone, and R16 also its later one.
The searches changed the classes inside one running JVM, to spare its warm-up. The test itself, with `-Dundone=true`, has not been run whole.

These were undone too, and **not found** in the 42 to 200 seeds that each was given: L4, L6, L9, L10, M3d, N5, R3, R3b, R6b, R6c and R20.
Most need three things at once, or a window of a second. Longer searches were not made.

## What failed

- **Wrong findings.** Most findings were the world's own. For example, it restored onto two nodes and then lost one, and it let a receipt of the lost cluster arrive after the restore. Some of them, and two true bugs, first passed for finds of an undone fix.
  So each undone fix now names the check that must break.
- **Uniform draws met too little.** The world now strikes just after commands, silences a unit before the desk moves it, and lets some splits meet a standing target. The bug pages were read before these were added, so the table above is no blind test.
- **A worker that sleeps** hung the world, since only routes and commands were expected to wait. Its sleep now holds up its queue.

## Cost

A seed takes 3 to 5 s of CPU, against a few hundredths for a pool alone. Any change of the product gives every seed another course, so a rare old bug can fail an innocent change. Trace it all the same.

No older harness could be deleted. A seed meets a given rare case once in hundreds of runs, and each of these holds stories that meet theirs every time:

| harness | test methods on it | what the node world lacks |
| --- | --- | --- |
| The pool and log worlds | | They read the disks' bytes, reorder messages, and are a hundred times as quick. |
| The lab | | Batteries with physics, in their thousands. |
| Dispatch's `Bench` | 290 | A test decides when each entry commits. |
| The catalog's `Cluster` | 169 | Jobs that are held at one stage, and all members on old disks. |
| Settlement's `Replicas` | 113 | Records and seals of a test's own making. |
| `VirtualPool` | 27 | Statements of simulated hardware. |
