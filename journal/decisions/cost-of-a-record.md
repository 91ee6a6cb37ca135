# What a command and its record cost

## The problem

The aim was to halve the work that a command and its delivery record cause on all three replicas. At full size in calm (a9617d78c, 24 cores) that was 12% of all CPU. The stage "dispatch" has much else in it.

| part | share, % | my estimate of what could be left |
| --- | --: | --: |
| Sealing | 5.2 | 3.3 |
| Sending, with the planner's copy of each revision | 1.9 | 1.7 |
| Taking records | 1.6 | 0.9 |
| Parsing entries | 1.3 | 0.8 |
| Applying them to the state and the ledger | 0.8 | 0.5 |
| Proposing revisions, records and cuts | 1.3 | 1.1 |

Settling was in no such profile, since few drills meet a quarter-hour. On real rows it cost 8 µs a row, which is more than sealing on all replicas together. Two thirds of that was the fit of each unit's response.

## Method

One node's logs were kept from a run of 60,000 real units in 40 pools. They were replayed through the ledger and the state, with the old and the new classes side by side on the same cores.
That gave 48 segments of 2.6 million rows. All files, snapshots and pages came out the same to the byte. The machine was busy, and equal runs differed by a third unless they shared their cores.

## What each change gained

| change | before | after | |
| --- | --: | --: | --- |
| The fit runs over all 210 models at once, in vector instructions: ns for settling a row | 6,800 to 8,000 | 4,100 to 4,700 | 14 minutes of 60 small pools. Three minutes of the larger fleet gave 8,700 to 10,300, and 5,000 to 5,900. |
| Hashing from one buffer, with no objects for counters | | | By itself it was lost in the noise. It is part of the next row. |
| Sealing decodes columns into arrays, once, and fetches 64 records' rows ahead: ns a row, for maker and checker together | 2,380 to 2,630 | 1,600 to 1,770 | |
| Applying decodes six of thirteen columns: ns and bytes allocated for a record on one replica | 167, 207 | 96, 70 | |

The rest shows only in real nodes, whose caches are cold. This is one profile each of that fleet, from 110 to 325 s, in ms a second on a node. The second also has others' changes, and all other work was 6% lower in it.

| part | 6758fb4c9 | 513fba378 | change |
| --- | --: | --: | --- |
| Sealing | 8.0 | 4.1 | As above. The runs' cuts differ, so the replay's third is the better figure. |
| Parsing | 2.6 | 1.7 | Columns |
| Taking records | 2.5 | 1.8 | A flat row for those under way, and no work for a repeat. The two were not timed apart. |
| Sending | 2.6 | 2.4 | One pass over a revision, which is within the noise |
| State and ledger | 1.3 | 1.3 | They now do their own decoding. |
| Proposing, and the planner's copy | 2.9 | 4.0 | Worse. Of that, 0.6 is [the first segment's age](sealing-in-turns.md#measured). The rest was not traced. |
| Sum | 19.9 | 15.3 | |

**That is a quarter less, and the aim of a half is missed.** At full size it should be worth about 3% of all CPU, and the settling more than that again, though no drill's figure has it.

## What failed

Coding without branches, a reciprocal in place of the encoder's division, and fewer objects in `CounterModel` together gave 1,970 ns a row against 1,960. They were dropped.

## What stands in the way

| | |
| --- | --- |
| The stored format | Of a sealed row's 1,700 ns, about 700 are its frozen models, coded once and decoded once, and about 200 are SHA-256. The floor for this format and [two witnesses](seal-once.md) is about 1,100. |
| Memory | Sending waits for a unit's clock, receipt and link on each of two holders. Sealing waits for five lines a record. |
| Protobuf's lists | A revision is still parsed into growing lists, and copied for the planner, on every replica. That is 1% of a node, and flat columns would have to reach through the planner's interface. So allocation for each unit remains: in those lists, and 70 bytes a record. |
| The fit's order of sums | Statements of earlier releases must repeat to the bit, so no term may be left out or merged. The fit is still two fifths of settling. |

An unsealed command and its record still take 37 bytes of entries. Large entries of records no longer keep a set of their slots unless a query or a cut needs it.
