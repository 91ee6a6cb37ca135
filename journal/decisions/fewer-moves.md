# Fewer moves, and no estimate by kind

**The aim** was to halve the cost of the estimator and of planning, which are a third of a node at full size. **It is missed: the planner is 8 to 15% cheaper.**
A large log also changes half as many setpoints, and sends a tenth to a fifth fewer commands. What that saves in records and sealing was not timed.

## The design, and why it was not built

Two thirds of a large pool's reports take the estimator's long way. The plan was that a reading which fits its kind's path would cost one comparison.
The profile of `whole-target` at a9617d78c put its gain at a tenth of the planner at most, before any code was written:

| share of the planners' CPU, in calm | % | would a comparison save it? |
| --- | --- | --- |
| Judging a reading and learning from it (`Delivery.take`) | 7 | Most |
| The rest of the long way: the prediction, the proof's path, carrying on, the counter, fitting kinds | 11 | Little. A comparison needs the prediction, and the proof needs the path. |
| Dating, confirming and the charge, which every report needs, and the short way | 7 | No |
| Writing rows and their sums | 13 | A third |
| Waiting for memory, for reports and commands | 12 | No |
| The rest of commands | 5 | No |
| Revisions and first plans | 26 | No |
| Proofs, verdicts, figures, checkpoints and the rest | 19 | No |

A trial took a lesson from only one in four moving readings of every unit. It gained 2% on reports, and nothing in all.
Holding settled reports back was not tried. Each must still be dated, keep its unit alive and enter the proof, and that is the short way.

So we asked why so many units are on the move. **Half of all changes of setpoint were slivers of under 5% of nameplate**, and one in seven was under 1%.
Each unsettles a unit for seconds, and is a command and a record. They had two causes:

- Units that were due a renewal went first, whatever their room. One that was already past its fair share was topped up by a few watts.
- Any move was shared by 32 units of each tier, so that their errors cancel. In a large log such a move is far within the band.

## Method

Each build ran its own pool in the lab for 110 s. Its planner's calls were then played into fresh planners, as `ReplayBenchmark` does. All builds took turns in one JVM every 100 ms of the trace, in changing order.
The machine was busy, so a ratio holds to about 3%, and smaller gains are not resolved by one run. A hash of all reports and commands showed which changes leave the steering as it was.

## What each change gained

Each figure is one run's change in the whole planner's time, in %, against the row above.

| change | 6,000 real units | 3,000 ideal | pools of 250 real | same steering |
| --- | --- | --- | --- | --- |
| A swing's gap and speed are stepped side by side | | | −2.2 | yes |
| Hindsight errors are averaged in one sweep | | | −2.0 | yes |
| Renewals, splits and the census wait less for units | | | −2.3 | yes |
| Those three together | −3.9, −1.7, −2.6 | −4.0, −3.3 | −6.4, −4.0, −7.8 | yes |
| Whole steps in a log of over 2,500 units | −6.1, −8.7, −3.9 | −4.1, −6.8 | | no |
| A settled unit of such a log keeps limits that only wander | −2.0, 0, −2.9 | −3.9, −5.2 | | no |
| A small pool's doubt is taken from its rows | | | −4.0, −4.5, −3.3 | yes |
| **All, against a9617d78c** | **−11.5, −10.2, −9.1** | **−11.6, −14.5** | **−10.2, −8.2, −10.8** | |

Under the hard bound, reading settled units' orders from their rows gained another 3.3% in one run of 6,000, which is 7% of its revisions. Dating each order once in `writeFurthest` was not timed. That method had 7% of the planners of a starved drill.

Changes of setpoint fell from 0.106 to 0.059 a unit-second with real units, and from 0.190 to 0.094 with ideal ones. As many setpoints are planned as before, since a change took the place of a renewal.

## What it costs

Lab runs on fresh seeds, without and with the rules for large logs. The first two rows had those rules from 1,000 units on, and whole steps in trouble too. No run had a false `met`, a silent miss, or over 0.2% of unasked power.

| units, families, seeds | delivered, % | false alarms, % | worst overshoot, % | unalarmed misses | commands a unit-second |
| --- | --- | --- | --- | --- | --- |
| 1,500, six, 101 to 104 | 94.24, 94.38 | 0.3, 0.2 | 2.6, 0.5 | 0, 0 | 0.30, 0.24 |
| 2,000, twelve, 201 and 202 | 94.68, 94.87 | 0.5, 0.5 | 0.8, 0.4 | 0, 0 | 0.27, 0.23 |
| 3,000, six, 301 and 302 | 94.44, 95.31 | 1.8, 2.4 | 0, 0 | 0, 0 | 0.29, 0.26 |
| 3,000, `real-sharp` and `real-failovers`, 401 to 404 | 99.52, 99.35 | 2.7, 3.4 | 0.8, 2.5 | 0, 0 | 0.24, 0.21 |
| The same, 601 to 610 | 97.74, 98.13 | 3.2, 2.8 | 0.9, 2.4 | 1, 2 | 0.25, 0.22 |

The last row was run because false alarms had risen in the two before it. The worst overshoot of `real-failovers` was higher in both of its last sets, and was not traced. No sharded pool was compared.

The doubt from rows is not the old number to the watt. In pools of 100 real units, 24 runs had the same false alarms, `met` and alarms with either.

## What failed

**With the rules from 1,000 units on, `UnrelayedUnitsTest` failed.** Its seed 8 passed the band by 2%, 4 s after a takeover from a starved node, where it had reached 0.94 of the band.
The swing is older. The successor takes a third of its units for silent, and sends substitutes before it hears them. The old code leaves the band there too, on seed 10, which the test does not run.

The same takeover with 3,000 units, on twelve seeds, showed that whole steps did add a little:

| | mean of the lowest power, bands | mean of the highest |
| --- | --- | --- |
| Before | −0.64 | 0.46 |
| Whole steps | −0.70 | 0.49 |
| Small steps while a twentieth of the units are in trouble | −0.65 | 0.48 |

So the last is the rule, and a log in trouble saves less. The rules also begin only above 2,500 units. That leaves the test's pool of 1,200 as it was, and does not mend the swing. The gains above were timed before this rule, on runs with no fault.

| other trials, 4,000 real units, one run each | gain | why it was left |
| --- | --- | --- |
| Strides of 30% of nameplate | 6% | [They cost delivery](work-for-each-unit.md#what-did-not-help) on a sharp signal. |
| Steps that pass the fair share by 0.85 of a stride, and not by half | 2% | It is within the noise, and spreads the loads further. |
| A quarter of the levelling | none | |

## What stands in the way

A report costs about 2 µs with its rows, against a [floor](one-row.md#the-roofline) of about 0.5 for these rules. No method has over 3.2% of the planner. Fetching memory has 16%, the long way 17%, rows 14%, and what every report needs 6%.

Only fewer reports and renewals would halve that. Two thirds of the units carry some load at any time, so a low target on fewer units is the next thing to try. It would change readiness and wear.

**Tests.** `WholeStepsTest` and `SettledRowsTest`. An assertion in `LastRevisionRestraint` compares every row with its unit's orders.

The swing that is stepped side by side was taken back (fe845a8c5). Its other rounding drew a run of `CountedEnergyTest` whose bounds were 1.02% apart, which is [M200](../bugs/M200-bounds-a-little-wider.md) again. So that test holds only on its own draw.
