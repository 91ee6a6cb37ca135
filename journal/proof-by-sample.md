# Proof when no instant has a reading from every unit

[The first proof](proof.md) counted a unit as anything from its last reading on. On the real fleet a reading is 3 s old on average
when the last call comes, so nine targets in ten got a notice, which tells the operator nothing.

| option | outcome |
| --- | --- |
| Meters only, as before | Sound, and useless for slow units. |
| A Chernoff bound on a sample of the meters | Not built. With a lag of 1 s, a span of 3 s and reports every 2 s, about 8% of a kind has a reading from the last 2 s. By arithmetic that leaves nearly half of its load in doubt, against a band of 3%. |
| The forecast | The first proof's journal counted 18 silent misses for it. |
| Two levels: a sample for being alive, and the response for power | Chosen. |

A report says at once that its unit is alive, what it obeyed, and what limits it. Only the power is late. Trips, silences, derating and
lost commands, which are nearly all faults, so need no meter. For the units that are not yet due, those that were due are the
sample. A report counts as part of it only once a missing neighbour would have been noticed, or the survivors would vouch for the dead.

The price is a fault that only the meter shows, such as units that acknowledge and stop following. The bounds are false until the
meter has it.

## What each margin costs

The real calm fleet in the lab, three pools of 1,500 units on average, one seed. False bounds here are single ticks.

| margin left out | notices % | false bounds % |
| --- | --- | --- |
| none | 3.7 | 0.03 |
| a fault that the sample missed | 1.2 | 0.19 |
| an error that a kind shares | 4.3 | 0.06 |
| newer readings that fell short | 4.3 | 0.28 |

Notices differ by less than their noise for the last two, so all stay. The margins shrink with the root of the pool's size, or faster: pools of 5,000
on RegD had 0.6% notices. Whole pools that report every 5 s had 48%, and need a longer deadline.

## A hole that the count found

When units were asked to report more slowly while idle, 2% of the bounds were false, with no target missed. A meter that had changed
every 2 s, because it was read every 2 s, was taken for a 2 s register once its unit was quick again. Only repeats show a refresh now.
