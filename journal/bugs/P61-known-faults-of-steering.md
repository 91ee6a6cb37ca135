# P61: Where the known faults of steering stand

| fault | verdict |
| --- | --- |
| Overshoot with late commands | [Fixed](P1-substitute-wave.md). A fall is late instead, and told. |
| Overshoot in a split | [Fixed](P2-same-power-twice.md). |
| Stray power after the last target | [Open](P3-stray-power.md), and mostly within that target's band. |
| Stray power with no majority | [A third of what it was in small pools](P3d-holds-that-end-unevenly.md). The rest is open. |
| A late limit of zero | [Open](P60-a-late-limit-of-zero.md). |
| Overshoot at jumps | Under 3% unasked with 120 real units, and with shards. [Open](P57-unasked-power-at-a-jump.md) for tiny pools, odd hardware and first targets. |
| Turning targets that are not reached | Late and told: [a figure](../decisions/ceilings.md). |
| Power off a schedule, or past its step | A figure. The worst of twelve units fell from 28 to 14% of the schedule, which is still 7% of the sold power. |
| Short of, or past, the award | A figure. Nothing was tried. |
| An inverter that resumes | [Fixed](P54-a-stopped-inverter-resumes.md). |
| Not at rest 9 s after a ramp | [Open](P3-stray-power.md): 8 of 40 pools with a paused shard, and 12.3 s at worst. |
| A setpoint 1.1% beyond nameplate | [Open](P9b-setpoints-of-weak-units.md). |
| A new shard leader's empty run-down | [Fixed](P55-a-new-leader-had-no-run-down.md). |
| Nearly empty units discharge in the German test | Not followed. |
| Records that differ from power under overload | Not followed. |
