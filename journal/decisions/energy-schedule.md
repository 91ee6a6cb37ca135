# The energy schedule, and what to propose

## The problem

A day of PJM's RegA delivered 49% of its targets, because the pool was full for half of it. [Only a trade](rebalancing.md) can move a pool's charge, and
nothing could deliver one.

## How a step reaches the units

These were weighed against the code, and only the last was built.

| option | against |
| --- | --- |
| Add it to the target at the edge | Nothing is delivered without a target, the band comes from the sum, and the record cannot tell the two apart. |
| Change it by revision, within an epoch | The planner keeps one aim and one deadline for an epoch, and takes a changed aim for a wind-down. Verdicts and the corridor would need a second kind of target. |
| **One scheduled power for each epoch** | It needs epochs that no operator made, and a ramp becomes steps of 2 s. |

Such epochs existed already, for a target that outlasts its revisions. They keep the `seq`, so epochs still rise with it, and they pass the fence like any other. While targets
keep their beat none is made. A ramp is centred on the quarter-hour, which keeps the energy; 60 s is a choice, and no other length was measured over a day.

Two things showed only on real processes:

- Shards took a schedule's long epoch for a silent operator's target, and wound it down after 10 s. The planner now never winds down a schedule.
- With no target the band was that of zero, which real meters cannot prove, so an idle pool warned every 3.4 s. A schedule that runs alone now has a band of its own size.

## Two rules for proposals

Both trade away, over an hour, the surplus that they expect beyond a tenth of the pool's energy. A model of the charge alone chose those two numbers: with no tolerance
RegD traded half as much again, and over two hours RegA came nearer to full.

| rule | expects targets to average | trades up to | RegA ideal | RegA real | German ideal | German real |
| --- | --- | --- | --- | --- | --- | --- |
| first (e53ae962) | zero | firm power less the award | 100.00% (50%) | **91.48%** (44%) | 100.00% (288%) | 99.93% (255%) |
| **second** (bb18b6e2) | what they did in the last hour | 90% of usable power less the award | 99.99% (60%) | 99.96% (60%) | 99.99% (285%) | 99.91% (281%) |

In brackets is the energy traded, over that which targets asked for. The first rule's limit looked prudent: never give up cover. But the real fleet had only about 200 kW of
firm power beyond its 800 kW, so the pool ran full with its upward cover intact. The model had a fixed limit, and could not show that. The second rule changed both things at once, so their parts are not known.

## A day of each signal

Delivery rate with the second rule at 30 minutes' notice, and with no schedule. Single runs of one pool of 200 units, with owners using their batteries, on builds from e53ae962 to 4baf2ee4.

| signal | ideal: with, without | real: with, without | traded |
| --- | --- | --- | --- |
| PJM RegA: its 8 hours, three times | 99.99%, 48.71% | 99.96%, 48.69% | 60% |
| PJM RegD | 99.97%, not run | 99.94%, 98.56% | 20% |
| German aFRR | 99.99%, 100.00% | 99.91%, 99.94% | 281 to 285% |
| the lab's smooth signal | 99.98%, not run | 99.96%, not run | 23% |

```sh
echo '{units: 200, pools: 1, duration_s: 86400, hardware: real, signal: regd.csv.gz}' > day.yaml
./tidewell lab day.yaml --trade 30    # 8 to 11 minutes
```

No run had a silent miss. The German signal needs no schedule on this fleet: it asks for little, and the houses that charge keep some batteries full. Nearly all that is traded there
feeds the owners. Even so, firm upward power sank below what was sold late in the first rule's real day. Most likely the houses that draw emptied their own batteries: the split moves no energy between units.

Each target is scored as its sum with the schedule at its due time, within the target's band. A grid operator who took a smooth ramp off the measured power would see the pool lag it by its response time.

## On real processes

Drills of 1,000 units, with 1,200 kW bought and then 800 kW sold over HTTP while targets ran, ramps of 20 s, and the coordinator killed in the first ramp. A drill's own checker knows no
schedule, so true power was scored apart.

| fleet | delivered | the schedule alone, for 42 s after the operator stopped |
| --- | --- | --- |
| ideal, one log, and a maker silent for 15 s | 58 of 60. Both misses came from a ramp that began 0.5 s before it was loaded, which it no longer does | 799 to 801 kW |
| real, three shards, before they stopped winding down | 58 of 60, the same two | fell to 256 kW, with `short` notices |
| the same at 4baf2ee4 | 60 of 60 | 795 to 805 kW |

## Statements

While a target stands, the schedule counts as delivered in full and any error is the target's, as an operator would judge it. With no target an error is the schedule's, or it
would be stated as a delivery that nobody asked for. An owner's record is divided as its epoch's sum is. Where target and schedule oppose, only their difference flows, so the owners'
two figures then sum to less than the pool's.
