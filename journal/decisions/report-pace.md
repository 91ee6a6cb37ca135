# How often to ask for reports

Reports are most of what a unit costs, in processor time and in mobile data. The plan was to slow down idle and steady units, and to
keep a sample of each maker quick. Both were built, and run in the lab against the same seeds, on pools of 3,000.

| pace | reports | delivered % | notices % |
| --- | --- | --- | --- |
| idle 2 s, and loaded 1 s but for a sample of one in eight; 18 families, 2 seeds | 40% fewer | 97.40 to 97.25 | 2.2 to 2.7 |
| idle 2 s only; 7 families, 3 seeds | 16% fewer | 98.61 to 98.53, which is one target | 2.9 to 2.7 |

The first looked nearly free. Eight more seeds of its worst families showed that it is not: `stalls-down` fell from 98.4% to 95.9%, and
`drain` from 97.7% to 97.0%. The sample shows that a maker has failed, but not which commands were lost, and each substitute needs that.

Delivery comes first, so only idle units are slowed. The other is in 20e00865.
A loaded unit on its own link therefore still reports twice a second.

## Only units whose setpoint stands

Over half of all messages only renew a setpoint. So a unit was asked for a report a second with each renewal, and for two again with each change, but for the sample of one in eight.
By estimate that saves a tenth of a warm node in `./tidewell bench`, and little on real clouds, which report seldom anyway.

It costs as much as slowing all of them. Ten families on 2,600 units, with seeds 501 to 508, delivered 95.22% against 95.39%. Seven were the same, `blinks` fell from 99.1% to 98.0%, and the two of stalls lost three targets together.
So it was left, as [a patch](../patches/pace-of-standing-units.patch) on 0c4c5ed3.

## Huge pools take the sample after all

[On full machines](three-million.md) the price of quick reports was not a point or two of one family, but a third of all targets. So from 150,000 units a pool
uses the first row. With the planner of today, eight families of faults and five seeds on 3,000 units, it delivers 96.89% against 97.07%, with no silent miss. The worst
is still `stalls-down`, at 96.7% against 97.5%.

Slowing down only when a node is behind would cost nothing on a machine with room. It was not built: a pace travels with a unit's next command, so it
would take effect seconds after the first misses, and a leader does not see that a follower's machine is full.
