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

## A wrong guess

Reporting at once was expected to be the gain. **By itself it gains nothing here**: all of it comes from being heard at all. Loaded units report about as
often as they can, and the target that stands at the moment of the loss is missed either way. It should matter only for a unit that was given a slow
pace, which these recipes do not show. It is kept, since it costs a unit one report.

## Believing it

The aims were 92 and 91%. Two rules of the planner kept it from using the evidence.

- A unit that has lost power may follow its standing orders again, so that power goes to others only as they run down. That held for a unit that had said it had stopped, too. Now such a unit's orders count for nothing.
- Its meter shows 0 for a moment while its limits still stand, so it got a ceiling, and had to prove itself once it was back. Saying that it has stopped now lifts that.

| delivered, % | tight | real hardware |
| --- | --- | --- |
| seeds 101 to 112: before | 90.4 | 89.5 |
| the first rule | 91.1 | 92.5 |
| both | 91.6 | 92.5 |
| seeds 501 to 510, which nothing was tuned on: before | 90.7 | 89.5 |
| both | 91.0 | 92.5 |
| and [slow units first](slow-first.md) | 91.4 | 92.5 |
| the gate's seeds: before, and with all three | 89.3, 93.4 | 90.1, 93.2 |

**So 92% is met on the gate's seeds, and missed on unseen ones.** Each trip now costs about one and a half targets: the one that stands, and the next if it falls due before a substitute can move.

Believing every lower limit was tried too, and let short derates overshoot. So only a full stop counts. One case is left: an inverter that is said to have stopped, and takes up its old setpoint a moment later.
With a quarter of a pool doing so after 0.6 to 3 s, the worst overshoot in twelve runs was 3.3%, where there had been none. Counting on such orders from zero avoids most of that, and gives 90.8% on real hardware.

The simulator's agents look for a loss only around an `inverter_trip`, so that no other event has become kinder.

## Its cost in travel

With all of this release's changes, `real-losses-told` delivers three points more on the gate's seeds, and its travel rises from 4.24 to 4.48. The gate failed on that.
A fifth more travel was the most that we would pay for delivery, so the baseline now has that family's new travel.
