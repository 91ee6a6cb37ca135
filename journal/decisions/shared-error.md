# The error that a kind shares, and a false `met` traced

The predicted bounds of this page gave way to [the estimate](on-track.md).

## The problem

`peak-failover` on the real fleet had one silent miss in 15 runs of 60,000 units: seed 7303, pool p02, at 124 s. It had been put down to holds that ran out
in a failover, and then to a fixed margin that was too narrow. [A stopgap](proof-by-sample.md#what-60000-units-on-real-processes-showed) let no prediction count for 8 s after a failover.

Both guesses were wrong. The lab gave the same false `met` for that pool and second, 1.27 bands short. The node that said it had been restarted 30 s before, and had become
coordinator. It had been taught each unit's response, but not that two makers' idle units sleep. It asked them for 0.85 bands, and counted that as given.
So the hole opens after any start, whenever sleepers are first needed, and no time after a failover could have closed it.

## Method

Verdicts do not change steering. So each lab run kept every call to one planner, and each unit's true power, and variants of the proof were replayed on those: 20 s for 200 scenes, against 2 minutes
for the lab. A false `met` is too rare to tune on. The keener count is a **stray tick**: a target with a tick in its last 2.5 s whose bound true power missed by 0.15 bands, for 0.2 s either way (0.3 s in the later runs).

## Options

| option | outcome |
| --- | --- |
| Bound a stall by the votes on its length | Failed. A young planner takes awake units for asleep, and their quick starts vote that nobody sleeps. A setpoint of 61 W also started the wake 10 s before it was thought to. |
| **Count failed starts, and presume them until starts are seen** | Chosen. Without it, 39 stray ticks came back in the real fleet's runs, against none. It is also the dearest margin: 1.5 to 4 points of notices. |
| A measured share of each kind's movement, alone | Weak. Fitted to 37,000 errors of kinds, its worst thousandth was 8.7 deviations, against 10.8 for a fixed share. A calm minute makes a kind look well known. |
| **That, with the way still to go, the newest readings' errors, and a term for a movement of a new size** | Chosen. The first three bring the worst thousandth to 6.7. The tail stays heavy, so the sizes were set by replay and not by that fit. |
| Correct the path between two readings by the readings of other units near that tick | Built and dropped. The polled cloud's worst bound went from 2.8 bands false to 2.3. The filter had already bent each response to its reading. |
| **Count no swing that lies beyond both readings** | Chosen. That bound went to 0.75. |

The same 12,000 targets, replayed on the steering of 30fed920 with the stopgap off. Each cell is the share of delivered targets that one planner could not prove, and the stray ticks.

| | real, 4,000 units, calm | real, 600 to 2,500, calm | the same, sharp | single properties | polled cloud |
| --- | --- | --- | --- | --- | --- |
| fixed tenth | 1%, 11 | 5%, 28 | 29%, 72 | 26%, 66 | 6%, 2 and a false `met` |
| first version of these margins | 6%, 0 | 13%, 0 | 43%, 0 | 28%, 13 | 10%, 1 |

## Winning notices back

Beside the stalls, no one margin drew them: leaving out any one of ten others spared at most 1.3 points on a calm pool of 1,800 units. They were many small ones, added in full.

| change, on 800 calm and 800 sharp targets | calm | sharp |
| --- | --- | --- |
| before | 8.9% | 42.7% |
| independent margins add as squares | 5.4% | 37.6% |
| the proof follows ringing, as the estimate now does | 3.3% | 35.2% |

Neither brought back a stray tick. Shards add their shared errors in full, but each has already netted its own against its noise. That is too little by at most the noise, which is small in a shard of real size.

A doubt about a standing target used to name the newest, which was often met 3 s later. It now names the oldest open one, whose verdict the same doubt will spoil.

What is left on the ideal fleet has two causes, and no evidence that would spare them.

| cause | why it stays |
| --- | --- |
| A node that is cut off speaks for its one or two open targets, in every pool that it replicates. | Units' reports could show that the majority lives. Keeping quiet would be a bet that it lives until the deadline, and that the operator can reach it. |
| For about 6 s after a trip, the silent units may still be delivering beside their substitutes. | Nothing tells a trip from a lost link. Only shorter holds shorten it. |

## Late meters and a standing target

Units that acknowledge and stop following look sound until their meters show it, and the watch kept its newest proof for good. With meters of 3 s that are 1.5 s late, 8 to 10 of 32 runs had
a lapse that was told late. Now each proof replaces the last, and 1 of 32 had. Asking twice a second halved the late ones of a harder set, from 4 to 2.
A register's first readings after a fault show a third of it, and not two thirds as was assumed. That gave two false `met` in these runs, and the allowance now grows with the span.

## Meters that all read low

A meter that reads 3.5% low looks just like a weak inverter, and steering then overshoots by more than the band: 10 to 13 silent misses in 15 targets. A kind whose better units all meter up to 6% less than they are asked now
counts as giving anything up to its setpoints. The price is notices for a fleet that really is weak by that much throughout. Steering to the middle of that doubt would deliver in both cases, and was not built.

## Holes that a new estimator opened

The estimate was rebuilt on the same day, and each sweep after it found something. All three holes were of one kind: the proof trusted an explanation that the estimate had fitted to the very readings in doubt.

| what happened | now |
| --- | --- |
| A sleep of 20 s was fitted as a dead time of 4 s. The response said that nothing had moved yet, so there was no margin, and a bound was 13 bands false. | A kind with a large misfit may be anywhere up to its setpoints. That costs up to 2 points of notices on calm pools of 600 to 2,500 units. |
| Meters that froze at rest were fitted as a rest before a reversal: five false `met` in 8 runs. | A noisy meter that repeats a value short of an order proves nothing, whatever explains it. None in 12 runs. |
| Three units of each kind stopped following, which was significant in no kind. And a mean over 3 s bounded a unit that had stopped in its last second. | The pool is a sample too, and such a reading counts by its span. False bounds went from 23 to 6 in 2,520 targets of that scene. |

## Sweeps

Random lab scenes: pools of 50 to 2,500 units, real, ideal, polled or with up to several properties at once, on sharp, RegD, smooth and steady targets, with no fault or one of about 20 four times.
The last two add nine pools each of `peak-failover`'s real fleet, of up to 10,000 units. The seeds were new each time, but for the pool of seed 7303.

| build | targets | silent misses | lapses told late | false `met` | false bounds |
| --- | --- | --- | --- | --- | --- |
| 30fed920, for comparison | 9,970 | 0 | 0 | 1, in the warm-up | 189 of 13,240 |
| cedde8ae | 9,952 | 0 | 0 | 0 | 17 of 13,542 |
| a581dea8 | 12,419 | 0 | 0 | 0 | 23 of 17,294 |
| 495a7e2b, faults of meters and trips only | 9,955 | 0 | 0 | 0 | 61 of 13,503 |
| 19c7da2f | 12,013 | 0 | 0 | 0 | 17 of 16,574 |
| e4f7b745, a third with faults of meters | 13,502 | 0 | 0 | 1 | 37 of 18,373 |

That false `met` was in a pool of 100 units, some of whose meters began to read 8% low. The target had a notice too. Most false bounds in the sweep of meter faults came from such meters. A unit's own
best gain could bound them, which was not built. A set aimed at units that stop following behind meters of up to 3 s still had 2 lapses told late in 140 runs, before the last of the changes above.

On real processes, one run of `peak-failover` with 4,500 real units in two pools had no silent miss, and 53% notices.

## What the audit had found

| finding | cause |
| --- | --- |
| No `restored` after a recovery | A unit with a ceiling and an exact meter counted as anything between its records, even while it metered just its setpoint. A closed loop of 40 such units stayed unproved for up to 8 s, and now for none. |
| A `short` for a target that had been held, with a size of 554 kW | The forecast at the deadline was on its way to the next target. `short` now needs bounds that rule the band out. |
| A false `short` from a follower that had just started | It took the units that it had not yet heard for lost. It says `unconfirmed` now. |
| A streamed notice that was not in the record | Found by reading, since the histories were gone. A second entry for an epoch dropped its unlogged notices. That is right if the first target was never accepted, and was wrong for a retry of the same one. |
