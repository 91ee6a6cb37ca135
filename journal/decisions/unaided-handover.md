# A handover ends without the catalog

## The problem

From the moment that a parent drains a shard's units until the shard owns them, no log steers them. Only the catalog took those steps, so [its outage left them unsteered](../bugs/L66-split-without-the-catalog.md).

## The design

`UnaidedHandovers` runs on every node, and does nothing until a step of a begun handover is 6 s overdue.

- **The parent's log is the one judge.** The node that leads it waits as the catalog would, with the same `Handover`, and defines that log alone at the next stage. The first closing that the log commits fixes the epoch that parts the two records.
- **Nodes act only on what is committed.** They tell the pool's other hosts once a second. The shard owns its units once its parent has closed, and the pool's own log knows that it waits no more.
- **No copy of the catalog is changed.** The steps are laid over it for placements, definitions and routes. The facts are in the logs, so a node that restarts learns them again. The layout's version goes up by one, so that units relink.
- **No definition takes a step back.** A log takes a later stage within one version. It takes no version with an earlier stage, and none that closes its heir at another epoch.
- **The catalog follows.** The report that shows a parent to have a version also shows its closing. So the catalog has taken that epoch before it can say that the shard owns its units.

| option | why not |
| --- | --- |
| The parent takes the units back | It cannot once it has closed, so a shorter gap would stay. |
| The catalog fixes the epoch in advance | The parent may command the units in any later epoch, until it has the definition. |
| The logs always take these steps | It would be one way in place of two. But the usual split would change, and with it every seeded run. |
