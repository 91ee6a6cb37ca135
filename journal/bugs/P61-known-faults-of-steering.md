# P61: Where the known faults of steering stand

| fault | verdict |
| --- | --- |
| Overshoot with late commands | [Fixed](P1-substitute-wave.md). A fall is late instead, and told. |
| Overshoot in a split | [Fixed](P2-same-power-twice.md). |
| Stray power after the last target | [Fixed](P3-stray-power.md). |
| Stray power with no majority | [A third of what it was in small pools](P3d-holds-that-end-unevenly.md). The rest is open. |
| A late limit of zero | [Open](P60-a-late-limit-of-zero.md). |
| Overshoot at jumps | [Mended](P57-unasked-power-at-a-jump.md). |
| Turning targets that are not reached | Late and told: [a figure](../decisions/ceilings.md). |
| Power off a schedule, or past its step | A figure. The worst of either is just under 3% of the sold power. |
| Short of, or past, the award | A figure. Nothing was tried. |
| An inverter that resumes | [Fixed](P54-a-stopped-inverter-resumes.md). |
| Not at rest 9 s after a ramp | [Fixed](P3-stray-power.md). |
| A setpoint 1.1% beyond nameplate | [Fixed](P9b-setpoints-of-weak-units.md). |
| A new shard leader's empty run-down | [Fixed](P55-a-new-leader-had-no-run-down.md). |
| Nearly empty units discharge in the German test | Not followed. |
| Records that differ from power under overload | No wrong pay. A record's mean lacks the fall after a setpoint that runs out, and counters have it. With commits of 1 s the means were 1 to 5% short, and the statement within 0.4% (`CountedEnergyTest.alsoWhereTheSumOfTheRecordsFallsShort`). The 14% of a real run was not made again. |
