# A keep-alive, and why there is none

## The problem

A silent unit has tripped or has lost its link, and the planner waits out its hold to learn which. So a trip leaves power outside the corridor for about 4.2 s. A keep-alive would end a
setpoint soon after its unit was last heard, without a row in the record for each renewal.

## What it could be worth

A keep-alive must be fenced like a command, stops with its token, and counts against a unit's two messages a second. To the batteries it is therefore a short hold that is renewed often. That can be
measured without building it, by renewing every 0.75 s instead of every 1.75 s. **This is a stand-in: no keep-alive was built.** It gives the keep-alive every benefit but the rows that it would save.

Percent delivered in the lab, one seed, with the planner of 9ec5a0e and one hold for all units:

| | trips | longest outside | maker outage | blinks | stalled reports | coordinators lost | all | messages a unit and second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| renewed every 1.75 s, with 1.5 s to spare | 84.5 | 4.2 s | 100 | 100 | 99.7 | 99.2 | 95.95 | 0.56 |
| every 0.75 s, with 1.5 s to spare | 84.9 | 3.5 s | 99.4 | 99.7 | 99.7 | 99.3 | 95.95 | 1.16 |
| every 0.75 s, with 0.9 s to spare | 86.7 | 3.1 s | 100 | 96.7 | 98.2 | 97.5 | 95.24 | 1.15 |

## The choice

A timeout that survives a failover wins 0.4 points on trips and nothing overall, for twice the messages. One that does not survive it loses more than it wins. In every row, 43 of the misses on trips came before any
substitute could have acted. A keep-alive would also change every agent, and the planner's idea of when a setpoint ends. It was not built.

What would change this: a failover that never leaves a gap over 0.9 s, or a fleet in which trips are far commoner than link faults.
