# Evidence of a trip

## The problem

A unit that falls silent may have tripped, or may only have lost its link. The pool may not count on the same power twice, so it waits for the
hold and the run-down before it covers. A review of the planner put 13 points of a tight pool's delivery down to that wait.

## Options

| | what it needs | chosen |
| --- | --- | --- |
| A new field, "this boot's power is zero" | A cell in every report's row, and a rule in the estimator | No. `withdrawn` and limits of 0 already mean that, and a report already names its boot |
| The fields that exist, at the unit's next turn | Nothing. The SunSpec agent did so | |
| The same, at once and out of turn | A rule of the protocol, and a watch in each agent | Yes |
| A last will, or a cloud's list of offline units | | No. A lost link gives the same |

## Figures

Delivered, in %. Two recipes were written for this: a tight fleet that loses whole makers, and real hardware at 92% through six losses.
Each ran in the lab with 24 pools of about 5,000 units. The planner is the same in all rows.

| what the units do | tight | real hardware |
| --- | --- | --- |
| `trip`: they fall silent | 79.8 | 84.7 |
| `derate` to 0: they say so at their next turn | 91.4 | 89.2 |
| `inverter_trip`: they see it after 0.3 s, and say so at once | 90.5 | 89.2 |

With 800 units on ten seeds, the first and last rows give 79.0 and 89.3, and 85.3 and 90.1. Those four are families of the gate. No run overshot.

**The aims of 92 and 91% are missed.** The review reached them only together with changes to the planner.

## A wrong guess

Reporting at once was expected to be the gain. **By itself it gains nothing here**: all of it comes from being heard at all. Loaded units report about as
often as they can, and the target that stands at the moment of the loss is missed either way. It should matter only for a unit that was given a slow
pace, which these recipes do not show. It is kept, since it costs a unit one report.

## What is left

The last row is a point under the second in the tight fleet, and its worst pool four. That was not traced. The meter shows 0 for a moment while the limits
still stand, so the unit is probably taken to have failed, and must then prove itself again. A limit that explains a shortfall could lift that.

The simulator's agents look for a loss only around an `inverter_trip`, so that no other event has become kinder.
