# Whose clock goes into the record

The coordinator's wall clock stamped every revision. One node an hour ahead for 6 s cut a statement from 383 to 63 kWh, because each later
target was held back to the time of the one before. Retention asked both the node's clock and the record's, which looked like two
witnesses and was one: the coordinator had written the record's.

| option | for | against |
| --- | --- | --- |
| Repair the times when reading, from monotonic gaps | Works on old records | Two runs of times that differ by an hour do not say which is right. Links and retention would still hold the wrong one |
| Log every replica's wall clock in each revision, and take the median when reading | The evidence is in the record | A pool with one replica has no witness, every reader must repeat the vote, and links still need one time at sealing |
| Never let time go back or leap in the log | No messages | A real correction, or a day's outage, looks the same as a fault |
| **Nodes vote on the time, and the monotonic clock carries it** | Right at the source. No format, reader or dispatcher changes | A call a second to four nodes. Old records are only marked |

The others were thought through and not built.

## The cases that shaped it

- **One node is down and a second is wrong.** Two clocks are no vote. The time that was last agreed, carried on the monotonic clock, is the
  third. A restarted node has none of its own, so a reading also says what its sender carries, and whether that ever had a majority.
- **A lone node** cannot tell a step from a correction. Taking the step after some minutes would only delay the wrong statement, so it keeps the carried
  time, marks the revisions and raises an alarm. A restart takes the machine's clock.
- That restart could still delete a month. So without a second clock, age is the record's own duration, with each gap counted as an hour at most. An idle
  pool on one node then keeps its rows for longer than asked, which is the safe way to be wrong.
- A node uses its own clock while that is within half a second of the agreed time. Healthy clusters stamp exactly what they did before.

With libfaketime on real nodes, the statements of two pools whose coordinators stepped by an hour were 1% and, in a second run, 2% off in their worst column, where they had been 67 to 69% off.
A node 400 days ahead for 80 s kept every row.

## When most clocks step together

A common time server can step them all. Any majority was believed, so a step of 30 s back made revisions overlap: a pool that had delivered every target was stated as
27 of 68 s in band, where the truth was 96 of 98, with no finding. A leap forward would have counted as age for retention.

| option | against |
| --- | --- |
| Follow the step, and mark the revisions around it | The figures stay wrong, and so does retention |
| Never follow it, as a lone node does | A true correction of 2 s is an alarm until all nodes restart, and that restart then makes the step |
| **Carry the time on, close up at 0.5%, and mark all revisions meanwhile** | A true correction is followed slowly: 30 s in 100 minutes, an hour in eight days. Schedules and awards are as early or late until then |

Nodes vote on the time that they carry, as they do on their machines'. So a restarted node takes the carried time, and one whose virtual machine stood still takes the others' at once.
My first try jumped to the machines' time once it was within the tolerance. The others' readings were still just outside it, and pulled the node back for ever. It now never jumps.

A step while all nodes are down cannot be told from a longer or shorter outage. If it goes back past the last revision, only the two revisions around it are marked.
