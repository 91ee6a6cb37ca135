# Restoring a cluster that had moved on

A backup is always older than the loss. Three things that came after it went wrong.

## Units enrolled since

Such a unit goes on reporting in a slot that the restored pool does not have. A batch with an unknown slot was dropped whole, so
one newcomer silenced its whole cloud. The whole batch went because its bytes are relayed as they are, and a peer that knows the
slot would believe a report that nobody had vouched for. Now the batch is encoded again without that report.

The slot may also go to another unit, and then records are booked to the wrong owner.

| option | outcome |
| --- | --- |
| Leave a gap of slots | Nobody knows how many were given out, and every array is as long as the highest slot. |
| Give a slot up on any refusal | A replica that is behind would unseat a newly enrolled unit. |
| Give it up when a node says that the pool is unknown | A node with an empty disk says that too, and would unseat whole clouds. |
| **Give it up on a refusal in a higher `layout_version`** | Only a restore makes such a refusal, since a roster never shrinks otherwise. |

Units reconnect as soon as the empty nodes start, so their Hello comes before the pool exists and is never answered. A holder
therefore closes a link once if it reports an unknown slot and has had no full answer. An agent without the new rule cannot be
put in a loop by this. It keeps its old slot, though, so it must be restarted before that slot is given out.

The independent audit found a gap in this. A cloud that was away during the restore came back, said Hello, and reported in its old slots for
the half second until it read the answer. Two units had swapped slots, so their records were swapped too. A node cannot see when a Welcome was read.

| option | outcome |
| --- | --- |
| Believe a link 5 s after its Welcome (0.2.0) | Works for any agent, but bounds a delay by a guess. A cloud that reads later has its records swapped. |
| A version in each report | Sound, but 4 to 8 bytes in each, and the firmware on site must change. |
| **A version in each batch** | Sound and nearly free, and a cloud can add it alone. Clouds without it cannot join a restored pool. |

Two other things prove a slot, and keep most older agents working: a command applied since the restore, which named the slot and
the boot id, and a link on which a single unit said Hello. An older cloud is closed with the reason only while none of its units
is believed, so that one rebooted unit does not cost it the rest. A pool's base can rise after a Welcome, when its record is
loaded, so a link that was last answered below the base is closed once, and says Hello again.

The single unit's proof first rested on the slot in that link's own Welcome. The audit found older units ignored for good: they had said Hello
before their enrolment was restored, and learned their slot later or elsewhere. The link now keeps the name, and the slot is looked up.

## Pools created since

Their units remember tokens, so the pool had to be made to leap by hand before they were enrolled. The leap is now a pool
setting that a restore gives, and that every later pool inherits. It is logged with the pool's definition, so no target can
come before it. The price is that epochs in a restored cluster have twelve digits. A smaller leap for pools that have a backup
was rejected: `layout_version` would have fallen when the record was loaded, and units keep the highest.

## Records of lost commands

They were stored, and no query showed them. `unmatched.csv` finds them by the gap in the stamps. They stay out of statements,
because the time of a record is that of its command.

## What is still lost

Whatever was stored and receipted after the backup: units have forgotten it. Only more frequent backups shorten that. Nameplates
and owners of newer units are in no backup and on no unit, so `restore` takes today's tables.

`RestoreTest` wipes three real nodes under running units, with ten units and a pool that the backup lacks, and enrols the ten in
reverse order. One pool has four shards, made in two steps.

## A test that raced

The test first took the units in the old cluster's `unreported.csv` to be those that owed a record, and failed now and then on a busy machine with one of them
missing from `unmatched.csv`. It looked like a lost record. The simulator at `f4dba43` was made to write its history, and then to log each receipt.

| between that query and the kill | runs | with a unit missing | unheard commands whose record is not in `unmatched.csv` |
| --- | --- | --- | --- |
| no pause | 9 | 1 | 1, whose hold had run out 0.7 s before the nodes were gone |
| a pause of 1.5 s | 3 | 2 | 564, and each had its receipt from the old cluster. All 334 that had none were listed |

So a unit that falls idle hands in its last record and gets a receipt between the query and the kill. It then owes nothing, and its record goes with the disks, as
documented. `unheard` also covers commands that came late and were never applied, and the test read `unmatched.csv` without waiting for the units.

The test now asks the units. It waits until all have their receipts, and compares the tables with the simulator's history, record by record and value by value.
