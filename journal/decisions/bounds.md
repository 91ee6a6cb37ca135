# A figure is measured, or comes with bounds

**Problem.** Three known issues about pay ([M7](../bugs/M7c-notes.md), [M7b](../bugs/M7b-time-in-band.md), [S7c](../bugs/S7c-coarse-counter.md)) outlived a dozen fixes. Each of their tests demanded
an exact figure that no record has: the moment before a trip, where power lay within a record, or which of two meters is right. The statement gave one number, and nobody could tell a sure one from a guess.

**Rule.** What can be metered is. For the rest the statement gives a low and a high, the truth must lie between them, and their width is limited. [The docs](../../docs/concepts/settlement.md#bounds) have the table.

| option | why not |
| --- | --- |
| Pay only what sound counters show, and put the rest in `estimated_*` | Every program that pays would have to change, for the same sum. |
| Bounds that are proved | A record says nothing of when its energy came. The pool's upward energy can then be anything up to its units' sum, which on real hardware is two thirds more. |
| A counter reading of each unit every second, with its true time | A new kind of row and a wall clock on site, and [still 2% off](../bugs/M7b-time-in-band.md) in time in band. |
| One margin of 0.5% of the sold power | It was 9 to 26 points of time in band wide, and knows nothing of trips. |

## First the 1.7%

A bound must not cover a bug, so the audit's run `resize` 9003 was made again with 0.5.0. It had two causes. Neither was a regression: between the two commits that had been compared,
the rebuilding of power changed only for bridged counters, which the audit's units never have. The original run's files were not kept, so the share of each in that one figure is not known.

| cause | shown by | mended |
| --- | --- | --- |
| The audit's "true" energy was a line between samples, and it took none while it was held up. | A starved run had stalls of up to 2.4 s, and seemed to be paid 1.4 and 2.4% too much. The exact curves of another run, sampled at those times, were over 0.5% off in 67% of 204 cases, and over 1.7% in 16%. | It asks its batteries afterwards for every instant that it missed. |
| A unit that booted while all commands were 1.8 s late was dated that much too early, and seemed to pull against the rest. Only a widened fence had shown such a delay, and that run sets `fence_ms` to 3,000. | A run was paid 0.73 and 0.60% too little, nearly all in 10 s. In virtual time both directions were 1.35% low. | `CommonDelays` reads the delay off the clocks of the units that did not reboot. That run is now at +0.02 and -0.21%, and the virtual one at -0.16 and -0.10%. |

Our first guess was the audit alone. The second cause showed only once its samples were exact.

## What is now metered

A pool that comes to rest gives each unit that had a load one last zero, with the longest hold. Its record has the fall, and shows which earlier commands never arrived.
Without it an overloaded run with no trip had bounds 2.4% apart, all for commands of unknown fate. A unit that gets no command for ten minutes while its pool works still has its fall modelled.

## Calibration

Power that no record settles is summed as it is. The model's error in time makes no energy, so it is a margin on power, and bears on the pay only where that margin reaches across zero.
Its three terms and two shares were fitted on 99 virtual runs (seeds 21 to 26) and ten pools of the audit, against the meters.

| tried | what happened |
| --- | --- |
| A margin from each step of a setpoint | Units that ignored their commands made it 17% of the energy. A step now counts as far as the records bear it out. |
| The records' misses as a root of squares | It missed errors that all units share. Their signed sum shows those, and lets the rest cancel. |
| A wider margin on a unit's first record, which was drawn flat | It took the median width from 0.65 to 1.0%. With counters that record now rises from the baseline. |
| Twice the margin for PJM's samples | One accuracy of 67 lay outside. It is three times. |
| A doubt of 10% wherever readings give the shape of a coarse counter | The worst error of a direction was 1.5% of the energy. It is 3%, and everything that the counter does not bear out. |

The same scenarios on seeds 31 to 36, which nothing was fitted to. Most have 120 units on sharp targets for 300 s, which is the hard case. Widths are a share of the direction's energy, or of the requested time.

| agents | directions | energy: median, nine in ten, worst | time in band: median, worst |
| --- | --- | --- | --- |
| notes, no trip | 134 | 0.61, 0.89, 1.54% | 11, 49% |
| notes, a third of the units tripping three or four times | 40 | 1.2, 2.0, 2.7% | |
| no counters | 24 | 9.5, 31, 65% | |

Every pool's energy, shortfall and PJM accuracy and precision lay within its bounds. One time in band of 99 was 0.2 s above its high: all units stopped following at once, and the model spread that over their records. That is not mended.

**Missed.** The aim was 1% with sound counters and no trip. Nine of those 134 are wider: six where the units stopped following halfway, two in pools of 30 units, and one under overload.
For an owner of a single unit the median is 0.55%, and one in seven is over 1%. One direction in eight of such an owner was up to 2.2 Wh outside its bounds, and with trips up to 2.8 Wh. The largest seen were meters' noise, which counts by how often a meter is read, but they were not traced one by one.
PJM's bounds are wide, with a median of 0.14, and the German figures' 4%. No test has a truth for the German figures, or for PJM's delay.

## Turns

[M19](../bugs/M19-reversals-with-no-ramp.md) broke the three fitted shares of energy. A pool's two directions are in doubt only where its power turns, so they are now bounded there.

| option | result |
| --- | --- |
| Only what the record proves | It dates a step no better than to a fence window. Bounds 1% apart need about 25 ms, by arithmetic. |
| Any shape with the same mean and extremes in half a second | 32 of the node world's 72 figures were still above `_high`. Counters lose energy at a turn, and the curve is scaled to them. |
| That, plus what counters can cancel | All held, but ideal pools were up to 1.03% wide. |
| **The larger of those two, or the margin on power if that is more** | Below. |

The half second is the protocol's, and nothing in it was fitted. That the curve is right to within it is a premise, and the margin on power is still calibrated. So the bounds are not proved.
The choice was made on seeds 1 to 3, the node world's first 64 and twelve pools of the audit. Both versions then stated the same records of seeds 4 to 9.

| runs | figures | truth outside, before | after | median width, before | after |
| --- | --- | --- | --- | --- | --- |
| the node world, which it was chosen on | 72 | 25 | 0 | 4.2% | 7.5% |
| 20 units with no ramp | 12 | 5 | 0 | 0.89% | 1.9% |
| 200 such units, without counters | 12 | 2 | 0 | 1.4% | 2.7% |
| 120 ideal units, late or flapping | 24 | 2 | 0 | 0.58% | 0.65% |
| 120 real units, the same | 24 | 0 | 0 | 0.63% | 0.64% |

The widest of those last two rows went from 1.3 to 1.7%, in a direction with little energy. Against the batteries' own power, and not their meters', 4 of 96 figures of 30 real units lay up to 0.15% under `_low`, where 2 lay outside before.
Three of those seeds were run again, and held against their meters, which state no error.

At a turn the high bound had the margin on power, and again the part of it that reaches across zero. It now has that part once. That takes up to 0.03 points off the width of an overloaded pool's, and 70 seeds of the node world keep `PAID`.
The low bound takes that part off a direction also in ticks that have none of it. Taking at most what the tick has was tried, and was wrong: a doubt of earlier records no longer reached them (`UncountedEnergyTest`). Both were looked at because `CountedEnergyTest.throughOverload` went from 0.98% to 1.006% with changes of the planner, where nine seeds show no trend. It is still within a hundredth of its limit.

## On real processes

The audit, with `--hardware real` unless noted, and `--load-units 300`, on a machine with a load of 80 to 250. Each row has two pools of 120 units. Widths are of the true energy of a direction.
Its units trip about twice each in `local` and `resize`, and the bounds allow for every `unheard` command, though almost none was applied.

| seed | mode | agents | error of the figure | width for the pool | for owners | time in band | truth outside |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7201 | `local` | notes | -0.07 to +0.15% | 4.9 to 20% | 4.6, 8.9% | 22, 33% | none |
| 7202 | `local --shards 3` | counters | -1.2 to +0.2% | 12 to 35% | 11, 13% | 34, 48% | none |
| 7203 | `local` | plain | -2.6 to +8.9% | 18 to 73% | 39, 45% | 53, 54% | none |
| 7301 | `schedule`, no trip | notes | 0 to +0.7% | 0.8 to 2.0% | 1.5% | 13, 19% | one energy, one shortfall |
| 7302 | `steps --split 3`, one pool with no trip | notes | 0 to +0.14% | 1.0 to 4.2% | 2.0% | 14, 21% | none |
| 7304 | `links`, one pool with a single trip | counters | -0.03 to +0.05% | 0.7 to 2.3% | 1.4, 1.8% | 10, 13% | none |
| 9003 | `resize`, ideal hardware | notes | -0.08 to +0.2% | 1.8 to 13% | 2.5, 8.7% | 10, 18% | none |

**7301 broke the bounds**: its scheduled pool was paid 0.7% too much downward, and the low was 0.15% above the truth. Counters split a unit's energy where its own sign turns, which pins the pool's turn too,
but not under a schedule. The margin on power is now doubled there. That run, stated again, is within its bounds, and so are twelve virtual runs with a schedule, which were before too.
We first blamed the audit, which took a schedule to begin at its proposal and not when it was due. Mending that made the miss larger.

**Open: a split widens the bounds as a trip does.** A unit's first record in a shard says nothing of its earlier commands, so those that never arrived stay `unheard`, and its last fall in the parent is modelled.
The pool of 7302 that had no trip was 3.1% wide upward, and its owners broke the check `narrow`, which allows 1% of all the units' energy. The unit's clock could tie the two logs' records together. That is not built.

These runs were made before a noted fall was taken to show that no command followed, which narrows the bounds after a trip: the worst virtual run went from 4.8 to 2.7%.
In 7203 `in_band_s` itself was 3.5% of the time off, within its bounds. The audit also holds that figure to 3%, which this run breaks.
In 7202, 31 open records of tripped units were never stored. The check `4h` demanded them, and now demands that they are `unheard`.

## Cost

| what | cost |
| --- | --- |
| A sealed row, of 5.12 bytes in a real pool of 1,000 units | Nothing without a doubt. 0.31 bytes if every unit states a meter error, 1.0 if every doubt is about 3% of its record, and 1.6 if they are random. |
| A report, and an entry of the log | 2 to 4 bytes for each record with a doubt. An entry of an agent's journal grows by 4. |
| A rest | One more revision, and a row for each unit. Units hand in their last record up to 9 s later. |
| A pool's statement | About 40 MB more while it is made, and 28 columns. A node now counts that memory before it admits the query. |
| Formats | Segments 5, rows 4, exports 7, and each agent's journal. 0.5.0 cannot read a segment with a doubt, nor its `verify-proof.mjs` such a proof. |
| Issued days | Most get a correction, since the first record of each boot is drawn anew. |
