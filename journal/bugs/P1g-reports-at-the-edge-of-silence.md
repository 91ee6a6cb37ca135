# P1g: A pool overshoots when all its reports are nearly 4 s late

Open. Found by: the lab runs for [P24b](P24b-late-reports-at-a-takeover.md). 5d42f7e7 has it too.

**Shows.** 150 ideal units hold 80% of what was sold, and then all their reports turn late. No node fails. Six seeds each:

| late by | 3.5 s | 3.9 s | 4 s | 4.1 s | 4.5 s |
| --- | --- | --- | --- | --- | --- |
| overshoot | 2 to 7% | 4 to 10% | 11 to 15% | 0 | 0 |

With real hardware, a signal that jumps and a lost leader, one run at 4 s reached 60%. None of the 20 runs with a lost leader had a false `met` or a silent miss.

**Likely cause, not traced.** Up to 4 s a unit is steered by its reports, and beyond that it counts as silent. At the edge, jitter moves units from one side to the other, so the pool is never steered blind, and gets substitutes for units that still follow.
