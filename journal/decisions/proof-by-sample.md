# Proof when no instant has a reading from every unit

The predicted bounds of this page gave way to [the estimate](on-track.md).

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

## A sweep for silent misses

Two had been seen on the real fleet, in 43,600 targets, and neither was traced. So 498 random lab scenes were run at 0792598e: 60 to 2,600 units, every kind of
hardware, sharp, RegD and steady targets, and one of 18 faults four times in each. Their 26,998 targets had 17 silent misses, and 26 false verdicts of `met`. The second
count is the keener one, since a notice that was owed anyway can hide a false verdict.

| cause | silent | mended by |
| --- | --- | --- |
| All meters read 3% high. The excess was struck only from a gain of 1.02 plus two deviations, which many units never showed. | 14 | Nothing beyond the setpoint is proof. Meters that state no accuracy share 0.3%. |
| Units stopped following behind late meters. `met` was said 1.3 to 1.9 s after the due time, on responses alone. | 3 | The verdict waits for readings until 0.65 s before the deadline. Units that fall short stay in their kind's sample, which had held only survivors. |
| A meter froze at rest. Its unit got a ceiling of zero and was believed, while it gave what it was asked. | 0, but false verdicts | A value that stands still under a ceiling, or against its prediction, counts as anything that the unit was told. |
| A coarse meter froze, and then its battery was drained. This was a scene of its own, with 16 seeds. | 5 in 240 | Repeats wait for a record that agrees, and are struck out once the meter is found frozen. |

Waiting until the last call itself would gain 0.3 s of readings. But the followers would then judge before they heard the coordinator, so it was not built.
Nor was a rule that each kind needs a reading from after the tick: the slowest kinds have none from the last 2 s, so nearly every sharp step would get a notice.

The real calm fleet at 3,000 units a pool had 4 notices in 330 targets before. With the first two remedies it had 5, whether the shared error was 0 or 0.3%.

There was time to run only 71 of the scenes again in order. Their false bounds fell from 5.3% to 0.3%, and their notices rose from 22% to 27% of delivered targets. Most are small pools under faults.

One false verdict is not mended. On the real fleet, 16 s after a cold start, a kind that rests and rings had been learned with a time constant of 2 s where the truth is 0.8 s. After a
sharp step its units gave twice what their responses said, and the upper bound was 1.6 bands too low. The margin for a kind's shared error is a fixed tenth of its movement. It should follow how
wrong that kind has lately been.

## What 60,000 units on real processes showed

The lab's sweeps had come out clean, and then `peak-failover` on the real fleet did not. Each run scores 1,200 targets.

| build | runs | silent misses | notice share |
| --- | --- | --- | --- |
| 762ea28a | 5 | 5 | 34% |
| 97ab6898, with the four fixes above | 10 | 6 | 50% |
| ae67e686, before its last rebase: no prediction counts for 8 s after a change of leader | 15 | 1 | 60% |

The first five were all due within 4 s of a coordinator's pause, and had no notice at all, so they were false `met`. That suggested holds that ran out
behind late meters. It is a guess: the histories kept no commands. The rule was chosen because it is sound whatever the cause, and costs nothing with prompt meters.

The second row showed that failovers are not the whole of it. One miss came 12 s after a cold start, and the one that is left came 16 s after a pause, on a sharp
signal. So the margin for a predicted response is too narrow while a whole kind moves. That too was a guess, and [the cause was another](shared-error.md).
bounds, and let the margin grow with the error that a kind's last large move really had.

The stricter rule for repeats had a fault of its own, which the seeded world of shards found in one seed of 90. A unit with an exact meter and a ceiling is held at that
ceiling, so its reading never changed, and it counted as anything for ever. An agreeing record now clears it (f576f73c). An unrelated change of steering had made that seed pass,
so the fix was checked on the commit before.
