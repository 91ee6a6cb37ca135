# Kinds of hardware in the catalog

**Problem.** Each pool learned its hardware alone. A pool of two dozen homes has three of a kind, so its fit stayed rough for minutes, and a restart of all nodes lost it.
A trial that started each kind from another pool's fit gained 8 points in pools of 40 units.

**The rule.** The catalog keeps up to five pools' findings for each kind. A pool starts from the one that a majority of at least two agree with, and otherwise only from its own.
[The catalog's page](../../core/catalog/README.md#kinds-of-hardware) has the terms.

| option | why not |
| --- | --- |
| One merged fit for each kind, weighted by readings | One large pool with a wrong `meter_lag_ms` or bad links would decide it for all. |
| The median of each term | A fit trades dead time for settling time, so the medians of two good fits can make a bad one. |
| A row for each kind | A node of 0.7.0 would drop rows of a new type from its copy, and never be sent them again. It keeps unknown fields of a row. So all findings ride on the row that has the cluster's id. |
| In each pool's definition | Every pool's log would get an entry for each change. A node's planners share one object instead, and read it when they next work out their figures. |
| Every poll carries all findings | That is some KB twice a second from each node, for ever. A poll carries only what the node's copy lacks. |

**A wrong guess.** The first findings had the gain. In three pools of 300 units, 5 of 22 findings of quick kinds had 0.90 to 0.94, from one or two weak units. Another pool would have sent 10% too much. Gain is now each unit's own.

**What it gains,** by itself: 6 points with 40 real units on a sharp signal, and 3 with 120. It does not cure unasked power: see [the table](worst-case-of-a-move.md#the-whole-rule). A pool that starts from a finding vouches for nothing until its own units have moved, so no finding confirms itself.

**Not done.** A backup has no findings, and nothing is measured before the first target. The aim for that was 98% from 10 to 14 s in `crowded-sites`, and it is missed.
The lab ran 300 pools of its sizes (9,000 real units in 75 pools, seeds 201 to 204).

| the kinds are known | delivered from 10 to 14 s, % | from 14 to 18 s |
| --- | --- | --- |
| Never | 87.2 | 94.3 |
| From 7.5 s on, by what the eight largest pools have found by then | 86.7 | 94.5 |
| From 7.5 s on, as well as after 90 s | 88.0 | 96.5 |
| Before the first target | 96.0 | 96.8 |

So sharing sooner gains nothing: those misses come from the first move, and the first findings are too rough. Only loads before any target would help, and they would reach 96% at best.
There are none to learn from, since test loads begin only under a target, and are too small for a fit. A pool would have to move batteries by 5% of nameplate for 4.5 s with no epoch to record or pay that under.
That would save a third of a target for each pool, once in a cluster's life, so it was not built.

Most of that gap was later found to be sleeping inverters, and not the fits. [Presuming idle homes asleep](presumed-asleep.md) closes it with no test load.

**Tests.** `FindingsTest`, the catalog's `KindsTest`, and the lab's `KnownKindsTest`.
