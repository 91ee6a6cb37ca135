# Placement: heaviest pool first, onto the lightest nodes

## The problem

A replica does nearly all of a pool's work, whether or not it coordinates, so a node's load is about the sum of the pools that it
replicates. Pools differ up to a hundredfold, and the busiest node sets the latency of every pool on it. Pools are also created
before their units are enrolled, so at the moment of placement the load is not known.

## The estimate

A pool weighs 200, plus its units, plus three more for each direct unit. Until it has units, sold power stands in at 4 kW a unit.
The 200 and the 3 are estimates, not measurements. They matter little: fleets that are alike in every pool rank the same with any values.

## Options

Sold power was drawn log-uniformly over a hundredfold range, with three replicas, for 20 seeds. Each figure is the heaviest node over
the best conceivable (the mean, or the largest pool if that is more): the mean of the seeds, and the worst in brackets. The last two
rows are the real code, given one pool to a request or all in one. The first is a one-line rule on the same pools.

| replicas | 3 nodes, 12 pools | 10 nodes, 50 pools | 40 nodes, 200 pools |
| --- | --- | --- | --- |
| round robin | 1.00 | 1.40 (1.64) | 1.68 (1.98) |
| lightest nodes, in order of arrival | 1.00 | 1.06 (1.17) | 1.14 (1.23) |
| lightest nodes, heaviest pool first | 1.00 | 1.00 (1.00) | 1.00 (1.00) |

| first coordinators | 3 nodes, 12 pools | 10 nodes, 50 pools | 40 nodes, 200 pools |
| --- | --- | --- | --- |
| round robin | 1.42 (1.97) | 1.84 (2.28) | 2.33 (2.90) |
| least coordinating replica, in order of arrival | 1.21 (1.45) | 1.37 (1.70) | 1.58 (1.79) |
| least coordinating replica, heaviest pool first | 1.02 (1.07) | 1.04 (1.18) | 1.17 (1.30) |

The plain greedy rule leaves nothing on the replicas for a solver to gain. `PlacementTest` holds it to these figures. They say how
well the estimate is spread, and nothing of how good the estimate is.

## What is not automatic, and why

- **Replicas move only when a person asks** (add, drain, remove, rebalance, a change of `replicas`). A move copies a pool's whole
  record and makes its units relink. Doing that by itself in the middle of a fault would add load just when there is none to spare.
- **Coordinators do move by themselves**, because every failover piles them on the survivors. Each handover costs a fence wait, so
  it waits for a calm minute and moves one every 10 s, and only if that takes 5% off the heavier node. Each move lowers the sum of
  squared loads, so it ends.
- **Sockets** are a limit and not a cost: a node that would pass 18,000 is chosen last, and never by a rebalance. Direct units are not
  known when a pool is placed, so enrolment warns instead. A direct unit links to a majority of the replicas, so one pool can have
  about 27,000 of them under that limit, and more replicas hardly help (30,000 with five).
- **A node that has been silent for 15 s gets no new pools**, since a group is founded only once all its founders answer. A shorter
  time would let one slow start leave a node empty for good.

## The warning that a lost site would be too much

`status` scales each node's measured use of its cores by what it would lead after each site's loss, and warns above 70%.
At full size, nodes that reached 54% in a lost site kept their ticks punctual. One at 63% was starved in calm, but its tunnel and its host took three more of its eight cores. The 70% allows for an ordinary kernel's part, and is an estimate.
A table of units for each core was rejected, since processors differ by a factor of two. The price is that idle pools hide the lack.
