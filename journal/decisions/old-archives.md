# A cluster that is 60 days old

`OldArchive` writes 104,000 segments, as many as the largest pool of 60,000 units seals in 60 days, with 20 units in each. So these figures show what age costs,
and not what rows cost. They are single runs of one node with twelve pools, one of them old, on a machine with a load of 70 on 32 cores.

| | 0.3.0 | now | what changed |
| --- | --- | --- | --- |
| from start to ready (3 s with no record) | 30.4 s | 4.9 and 6.4 s | the traced links outlive the process |
| export of the third day | 187 s and 104,000 files, as reported | 16.7 s and 1,735 files | later links are one file, and segments are checked on several threads |
| backup of 12 idle pools, none old | 25.3 s | 6.2 s | all are sealed at once |
| proof of a month | refused | 32 s and 171 MB | it streams, and decodes one block of each segment |

On two quiet cores, a later build restarts in 2.1, 2.6 and 2.6 s, and exports that day in 11.0 and 12.4 s (4baf2ee4). Neither path was reworked in between, so the misses above were most likely the machine's load.

```sh
java -cp "cli/target/test-classes:$(cat cli/target/classpath)" tidewell.cli.archive.OldArchive data/archive/p01   # once the pool exists
curl -X POST -H 'Content-Type: application/json' -d '{}' 127.0.0.1:7200/v1/pools/p01/segments/104000/restore
```

- **Restart.** Tracing was limited to 4,000 links a second. Lifting that would still open every file, on a cold disk. Instead the old index is taken over once the
  chain from the newest seal reaches a link that it holds, and one listing shows which files are missing. The price: a file that was cut short while the node was down is
  found by scrubbing or by a query, and no longer at the start. That was always so for damaged rows.
- **Export.** A Merkle path from the period to the head would be smaller than 16 MB of links. But only the links show that no later segment has a late record for
  the period, and tie it to whichever checkpoint the reader kept. What is left of the time is mostly one sync for each of the day's segments.
- **Proof.** A block of 1,024 leaves is a whole subtree, so format 2 stores each block's root beside its names. No hash covers that root: a proof uses it only if it leads to the link's.
- **Slow downloads** held a turn while they waited for their client. More turns would have let scans take cores from dispatch, so a query now gives its turn up while it writes.


## The record's size

Ten minutes at 60,000 units were not run. These are 3,000 units for 400 s of RegD in virtual time at `1f76c90`, scaled to 60,000 and a day.

| fleet | rows for a unit and second | bytes a row | GB a day | bits: record, setpoint, revision and hold, roll calls |
| --- | --- | --- | --- | --- |
| ideal | 0.33 | 2.71 | 4.6 | 13.4, 3.3, 3.1, 1.4 |
| real | 0.17 | 3.75 | 3.2 | 14.4, 5.0, 6.9, 2.6 |

The fall from 8 GB is the planner's, which sends fewer commands. The aim of 3 GB is missed. A record's bits are jitter and meter noise, so even a coding with free
revisions and holds would leave 3.9 GB for the ideal fleet. Three quarters of its rows only renew a setpoint, and that is where the rest is. A real fleet on sharp targets made 12 GB a day.

## Roll calls

Baseline, charge and availability by the minute cost about 0.3 GB a day. As entries of their own they would survive a change of leader, but a replica of 0.3.0 would
number its unsealed entries differently and never agree on a segment again. So they ride in the cut, and a change of leader loses up to five minutes, which are then missing and not wrong.
