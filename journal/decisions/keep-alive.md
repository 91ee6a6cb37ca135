# Keep-alives: fewer rows, and the same doubt

## The problem

A setpoint lasts 1.5 to 3.75 s and is renewed every 1.75 s. Three rows of the record in four were such renewals, each with a delivery record. Longer holds would save them, but a silent unit
stays in doubt until its hold ends, and a trip is covered as late. A keep-alive was hoped to help with both.

## It cannot shorten the doubt

To the batteries a keep-alive is a short hold that is renewed often, so that much can be measured with commands. Percent delivered in the lab, one seed, with the planner of 9ec5a0e:

| | trips | longest outside | maker outage | blinks | stalled reports | coordinators lost | all | messages a unit and second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| renewed every 1.75 s, with 1.5 s to spare | 84.5 | 4.2 s | 100 | 100 | 99.7 | 99.2 | 95.95 | 0.56 |
| every 0.75 s, with 1.5 s to spare | 84.9 | 3.5 s | 99.4 | 99.7 | 99.7 | 99.3 | 95.95 | 1.16 |
| every 0.75 s, with 0.9 s to spare | 86.7 | 3.1 s | 100 | 96.7 | 98.2 | 97.5 | 95.24 | 1.15 |

The time to spare is needed for a failover, and just as much for a link that blinks. For that reason none was built at first. That overlooked the rows.

## Two designs

| | each holder answers reports | **the coordinator logs them** |
| --- | --- | --- |
| timing | could be shorter, since holders outlive a coordinator until its window closes | as before |
| what a replica knows of a silent unit | must guess which answers another holder sent, so a proof must assume the whole 10 s | all of it, from the log |
| units that report seldom, or are not heard | need a second mechanism | get commands |
| saves | rows, records and log entries | rows and records |
| | not built: the table above shows what shorter timing is worth | b34127de |

So a keep-alive is a renewal without a row. `Leases` turns a plan's renewals into keep-alives as it is logged, and back as it is applied, and a report names the last
keep-alive as it would a command. The planner and the proof did not change. On the wire it is a `Command`, so clouds and bridges pass it on as they are.

It carries a length and a deadline, like a command, and not an end on the unit's clock. An end would make a late keep-alive a short one, just when links are slow.

A renewal stays a command in these cases:

- The unit has not confirmed the command, or its lease might end within the fence window. A keep-alive revives nothing, and a refusal would look like a lost command.
- The token has changed.
- The unit's meter repeats itself. Only delivery records can tell a coarse meter from a frozen one.
- The revision would have no command. A successor of 0.3.0 waits only for revisions that have one.

## Measured

In the lab, 2,000 units in 2 pools, one seed, before the rule for repeating meters:

| | delivered before | after | rows a unit and second before | after |
| --- | --- | --- | --- | --- |
| `calm`, `failover`, `each-meter-step` | 100 | 100 | 0.52 | 0.29 |
| `blinks` | 100 | 100 | 0.54 | 0.27 |
| `loss-of-quick-makers` | 96.9 | 96.9 | 0.65 | 0.37 |
| `stalls-down` | 98.2 | 96.4 | 0.61 | 0.36 |
| `real-calm` | 100 | 99.1 | 0.41 | 0.25 |
| `real-outages` | 92.7 | 91.8 | 0.44 | 0.28 |

The differences are one or two targets of 110. The messages and their timing are the same, but records come at other times, so the runs diverge. On RegD there are 0.22 rows a unit and second. Of every 100 messages
there, 43 change the setpoint or follow a zero, 47 are keep-alives, and 10 are renewals that remain commands.

## In the log

A keep-alive took 13 to 15 bytes, as five varints. Since 44618ee4 the slots are a bitmap, and the kept command and the pace one index into a short table. A round of 7,000 takes under half the room (`KeepAlivesTest`),
and sealing passes over the values unparsed. Its gain in CPU was not measured by itself, and by the profile cannot pass 100 ns a unit-second.

| option | why not |
| --- | --- |
| A plain bitmap | 6 KB for each revision of a full log, though most have few keep-alives. Words of zero are left out. |
| Only the bitmap, with each unit's last command in the replicas' state | About 3 bytes. But that state would enter the snapshot, and a replica that got it wrong would renew the wrong setpoint. |

## The price

- A trip loses the open record, which is now up to 7 s long and not 1.75 s. Nobody is paid for that energy.
- A row does not hold its lease, so a statement infers that one ran out from a gap of over 0.5 s before the next command. A flag in the record would have changed every leaf's hash.
- There are as many messages as before, so a unit's own link saves only the records.
