# The worst case of a move that no reading has shown

**Problem.** [The bound on the setpoints' sum](overdrive.md) left [P57](../bugs/P57-unasked-power-at-a-jump.md) and [P2e](../bugs/P2e-the-last-units-of-a-parent.md). In traced runs the sum was within its bound, and power was not.

| trace | cause |
| --- | --- |
| 200 ringing homes, a first target | They swing by 30% before any reading shows it. |
| 24 real units, a reversal | A unit that rests at zero is taken for weak. Its load goes to others, and then it follows all that it was told. |
| `each-setpoint-step` 709, 9.7% | Steering planned a rise on one tier and a cut on another. The rise was made, the cut was not, and the sum passed its bound by 5% of the sold power. Rounding was not the cause. |
| `heard-blind` 3 and `pool-silent` 10 | Substitutes for 70% of the pool came a moment before its holds ended. |
| `each-meter-1s` 1 and `each-sleep` 10 | The first is at the first target. In the second, sleepers woke with a net load against the target. Neither was traced further. |
| [A start from rest](../bugs/P190-a-start-from-rest.md) | A large unit's order comes late, or outlasts what was presumed, after its load has gone to others. |

Three more were traced when the rule was built for the second time.

| trace | cause |
| --- | --- |
| `pool-silent` 2 | The forecast itself showed the overshoot. It cost no more than the shortfall after it, so steering traded one for the other. |
| `unasked-power` 76, 117 and 119 | Inverters that their agents had lost went on with 4.4% of the sold power. The planner knew that they might, and only said so. |
| 24 real units, 14% | A large unit's load against the target could not be changed for 1.4 s. The others cancelled it, and then it stopped at once. |

**The rule.** The sum of the setpoints, with what unread orders may bring beyond it, stays within what was asked in the last 8 s.
[The planner's page](../../core/planner/README.md#unasked-power) has the terms.

| an unread order | may bring | these add |
| --- | --- | --- |
| A rise | Twice its kind's overshoot, and 20% while the kind is not measured | up |
| To a unit that seems to stand | All that was taken off it, and 30% of its step | up |
| A cut | 40% of it | as squares |
| To a unit out of reach ([now less its presumed load](#a-makers-outage-in-small-pools)), or a cut on a failing link, if it is over 1.5% of the sold power | All of it | up |
| Any smaller one of those, or a load against the target that cannot be changed now | All of it | as squares |

A split that passes the bound is made again with smaller rises. Trades between tiers get a quarter of the room, and a forecast past the bound costs ten times as much as leaving the corridor.
The rule replaces the bound's terms for blind moves and for strong ringing, and all margins at an award but one constant.

## What each part gains

These are the lab's figures while the rule was built, so each row has the parts that stood then. Pools start with no known kinds unless the row says so.

| part | runs | without | with |
| --- | --- | --- | --- |
| Unread rises of unmeasured kinds | first target, 200 ringing homes | 7 of 10 over 3%, worst 8.7 | none, worst 1.0 |
| All of an order that is taken off a unit that seems to stand, and its swing | reversal, 24 units | 10 of 400 over 3% with 70% and no swing | 0 of 400 |
| Twice the learned overshoot of each unread rise | the same | 14 of 500 over 1.5% | 6 |
| Orders of absent units | start from rest, late commands | worst 14.1% | 1.9% |
| A price on a forecast past the bound, with the rest of the rule | `pool-silent` 2 and 10, `heard-blind` 3 | 3.5 to 4.5% | 1.4% at most |
| Trades get a quarter of the room, and not four times it | reversal, 24 units | 47.3% delivered, worst 6.3% | 50.2%, 2.3% at the whole room, and a point more at a third |
| Room for lost inverters | `unasked-power` | 3.4 to 3.9% | 1.3% at most |
| No special case for strong ringing | 500 ringing units, 40 runs | 81.3% delivered | 89.0% |
| A little learned ringing counts five times | the same | 6 of 250 over 3%, worst 9.1 | 0 of 109, worst 1.9 |
| A shard does not stop short of a small fall | a split of 24 ringing units, 60 runs | overshoot up to 1% | under 0.5% |
| One margin at an award, and 0.4 of a small pool's room | reversal at the award, 3 shards of 40 | 91.9% of it in the 6 s after | 93.0%, and 0.9% past it at worst |

## The whole rule

Targets delivered in %, and runs with over 3% of unasked power. The seeds begin at 3001, and nothing was tuned on them. The units are real.

| | reversal, 24 units, 200 runs | sharp, 40 units, 100 runs | sharp, 120 units, 40 runs | start from rest, 47 units, 100 runs | outage and failover, 100 units, 30 runs |
| --- | --- | --- | --- | --- | --- |
| Neither | 58.5, 8 | 69.3, 1 | 87.5, 0 | 64.1, 2 | 84.6, 0 |
| [Known kinds](kinds-in-the-catalog.md) alone | 63.5, **13** | 78.9, 1 | 92.8, 0 | 67.1, 2 | 91.6, 0 |
| The rule alone | 62.5, 1 | 65.9, 0 | 86.2, 0 | 57.6, 0 | 81.3, 0 |
| Both | 79.3, 0 | 79.9, 0 | 93.2, 0 | 62.0, 0 | 87.5, 0 |

A first target of 200 ringing homes passes 3% in 6 runs of 10 without it, and in none with it. Known kinds alone do not cure unasked power: the worst of those reversals gave 9.6%.
That table is of the second form, before the next section's changes. [The gate](lab-gate.md) has the cost in each family.

The rule was built twice before it came in, since the lab's tests alone take a quarter of an hour on five cores. Its first form failed 15 of them, and these were real faults of the rule:
room was made for frozen meters whose inverters still follow, and for loads that only the log knew of; prompt units that rest were held back; and a reversal at the award was late.
That form also had a false `met` on one seed, and its code is lost. No run of a later form had one.

## What the third form added

Each row is measured by itself, on paired seeds.

| change | why | runs | without | with |
| --- | --- | --- | --- | --- |
| A cut on a link of over 0.5 s lingers whole | A renewal came 0.9 s late, so a unit with 13% of the sold power outlasted its hold. It was heard, and not on probation. | start from rest, seed 62 | 5.0% unasked | none |
| Large silent loads add up | Units of one maker fall silent together, so one renewal reaches all or none. Eight homes of 4.7 kW counted as 13 kW, and gave 37. | a maker's outage, 30 to 110 real units, ticks of 400 ms, 200 runs from 5001 | 3 over 3%, worst 6.7; 78.1% delivered | none, worst 1.7; 76.5% |
| The award bounds the setpoints' sum, and only what is unread may pass it | The sum had 1.6% of room. | reversal at the award, 3 shards of 40, 60 runs | 0.9% past it at worst; 92.7% of it in the next 6 s | 0.3%; 92.7% |
| The margin after a rise waits until the next target is overdue | It guards against passing a last target, and the band has room for that error until then. | `all-slow-sharp`, 10 runs from 5001 | 84.2% delivered | 87.6%, ± 1.4 |
| | | 200 slow pools after their last target | strays by 0.5% at worst | 0.8% |

The lab's tests then found these. Each row is one seed, so it shows a cause and measures no gain.

| found | cause | change |
| --- | --- | --- |
| A start from rest gave 4.4% | Two large units had late links at once, and their loads were added as squares. | Large loads on late links add up, as silent ones do. |
| 500 units passed their award by 1.2% | The forecast of a reversal was 1.5% off, and the rule had replaced all margins for that. | A tenth of what late meters have on its way is kept again. |
| 120 units were 10% of their sold power late in a fall to almost nothing | The bound kept back the load that cancels a tail, though the tail hides any swing of it. | At small targets the tail is set off against what is unread. It was then 6.7% late. |
| `pool-silent` 2 gave 3.7% | 70% of the pool stopped in 1.5 s, so a tenth of a second was worth 4% of the sold power. | A forecast fall may come a step late. |
| Five shards passed zero by 0.1% of their sold power | Two were paused with load against their tails. | Cancelling 5% of the sold power, and not 6.2, mended it, but left other paused shards 0.5% late. So it is 6.2 again, and that seed now passes by luck. |
| A false `met`, 0.1% outside the band, as all meters began to read 5% high | Weak units pulled down their kind's mean share of its setpoints, so their own readings were cut too little. | Half as much again is taken off, of what that mean has beyond 1.02. |
| A pool that was being split fell 4% behind its ramp to rest | The parent took its first share for a new target, and overdrove the fall. | It winds down at once. Over ten seeds the mean lack went from 3.0 to 1.4%. |
| Another did so later in its ramp | Substitutes were held back for retired units, though a little too much is harmless there. | They are not, on the way down from a last target. The mean went from 3.7 to 2.9%, and the worst from 6.1 to 4.2. |
| Two of 600 reversals of 24 units gave 3.5 and 3.7% | In one, homes swung together after two moves had measured their kind, and no quick unit could take it back. In the other, a home that had fallen short went on rising for 2 s after its cut. | A small log with no quick unit keeps half the share of an unmeasured kind, which costs 0.4 points. Such a cut counts whole. The worst of 1,000 runs is then 2.2%. |
| Two shards of 250 stood 1.4% of their sold power high after a deep fall | Their estimate was 2.2% off, and the rule had cut the margin for that to 55% of the target, for the sake of small shards. | A shard of over 150 units keeps 90%. The mean of 12 runs went from 2.4 to 0.9% of overshoot. At a small target it fades in 10 s and not 6, since homes swung back 7 s after another fall. |
| A shard came to rest 3 s late | A fit of 0.1% counted as ringing, so the shard kept a load against a forecast that was 0.2% off. | Ringing counts from 0.6% there too. |

**At full size** the rule took the worst unasked power from 22 to 0.8%, but a maker's outage cost 1,290 targets where it had cost 510. Substitutes left only once a silent load had surely ended, and then needed their own time.
They now leave 1.2 s sooner. **At full size that won nothing that one run can show** (1,310 targets), and why was not traced. In the lab, with ticks of 400 ms, it gains this:

| substitutes leave sooner by | 60 to 260 units, known kinds: delivered, % | 30 to 110 units, cold: delivered, % | their worst unasked power, % |
| --- | --- | --- | --- |
| 0.6 s | +1.8 ± 0.7 | +1.3 ± 0.3 | 2.0 in 140 runs |
| **1.2 s** | +3.5 ± 0.9 | +2.9 ± 0.4 | 2.8 in 200 |
| 1.7 s | 1.3 more | 1.6 more | 3.4 |
| 2.3 s | 1.3 more | 2.2 more | 5.6 |
| Nothing unread counts at all, also at the first target | 5.4 more | 12.7 more | 4.0 |

**One loss stays.** Units that rest for 2 s before they turn seem to stand at their first reversal, and their load may not go to others. So 120 of them reach that target in none of ten runs, where they did in nine.
One of those ten gave 3.7% unasked. With a deadline of 6 s all reach it. Forcing no cut for such units, or counting less for prompt meters, won back three runs at most.

## What was tried and lost

| option | result |
| --- | --- |
| Every order beyond the estimate counts whole | No run over 3%, but 24 units delivered 36% where they had 54. |
| A quarter of all load that was taken off, added up | A regression of true power on 21 features of 115,000 surveys chose squares instead, and linear terms only for units that seem to stand. |
| Rises of all quick units count 20% | `real-sharp` fell from 95.5 to 87.7%. |
| Ringing takes away a large pool's wider room | Ringing fleets delivered 78% and not 87, and one run still gave 4.4%. |
| Unmeasured kinds with prompt meters count 20% in a pool of any size | The first move then comes in dribbles, gain and lag are learned worse, and slow pools of 120 strayed by over 1% in 4 runs of 200. So only logs of up to 60 units do so. |
| Trades are limited with prompt meters too | It gained nothing there, and left other loads on units than the tests' seeds had. |
| No rule on power that meters have shown | A kind that small moves have measured is not known for a large one: slow pools passed their first jump. It stays. |
| No margin for unseen moves (`AimClearance`) | With known kinds it gains 0 points at 40 units and 2.6 at 120. Without them, reversals over 1.5% went from 1 to 7 of 400, and one passed 3%. It stays. |
| No margin after a rise (`SettlingMargin`) | `all-slow-sharp` goes from 80.9 to 88.0%. But 8 of 200 slow pools then pass their last target by over 1% of the sold power. |
| No stopping short for ringing | 10 of 40 ringing runs passed 3%. It stays. |
| No room at an award for what is unread either | A reversal delivered 91.7% of it, and its test asks 92.4. |
| Silent loads add up from 0.7% of the sold power | The worst outage gave 0.5% for 1.7, and delivery fell by 2.0 points more. |
| Only 80% of each large silent load | It gained 0.1 points, and the worst gave 2.3%. |
| A rise counts only as far as its ramp limit lets it swing | 0.3 ± 0.2 points at 120 units, and none at 40. |
| Plans go 1.2% of the sold power beyond the band, and not 0.5% | 3 points at 40 units and 1 at 120. But the worst of 400 reversals of 24 units gave 2.6 to 3.0%, and not 1.4. |
| A lean: power stands 0.3 of a band beyond any target over 15% of the sold power, and never beyond that power | `real-losses` gains 1.4 ± 0.4 points on ten seeds, but its worst unasked power goes from 1.0 to 2.8%. It takes a third of the room that this rule keeps, and delivers 0.9% too much all day. It was not tried on recorded signals. |
| The same only for 3 s after a loss | Nothing in `real-losses`, and 0.1 s less outside the corridor after a reported trip. |
| Trades get more room in a larger pool | `real-failovers` −0.4 ± 0.4. |
| No bound and no margin at all, to see what they cost | With known kinds, 40 units deliver 81.4% for 75.8, and 120 deliver 90.1% for 85.2. Nine of 60 small pools then pass 2.6%. **So margins are not what keeps these pools from 90 and 96%.** They are too slow for a jump, and each late jump costs two targets. |

Several of the lab's tests hold only on their own seeds. `StrayPowerTest.alsoWithNoQuickUnits` failed on 2 of the next 200 seeds without the rule.
In `MarkedNoticeTest`, seed 41 has a sound meter whose noise repeats a value three times at 76 s, and the test fails whenever that unit has a load. Each change of steering draws such luck anew.

**Also paid.** When every link of 120 real units flaps, the energy error is 45% on six seeds, and 28% with nothing unread counted. Four of those six then give 4.1 to 5.6% unasked. Softer terms for units on probation won 5 to 7 points, and one run reached 3.0%.

**Stray power after a lost majority (open).** Seed 5 of `StrayPowerTest.alsoWhenItIsLostEarlyInTheFall` once strayed by 5.2%. On the next 200 seeds the median is 0.8%, and two pass 3%: 4.7 and 7.6%.
Both are power that is late, and neither is unasked. The majority was lost just after a fall from 90% to 3%, and slow homes were still coming down 4 s later. Only a later revision could have cancelled that tail. No remedy was tried.

| wrong guess | what showed |
| --- | --- |
| A unit's goal less its reading is all that is on its way. | An earlier, higher order may still be in its dead time. |
| An order counts only up to the unit's ceiling. | The wrong ceiling was the cause. |
| Staying short is enough. | Steering's own trades between tiers kept the worst case high: 24 units delivered 45%, and 62% with few trades. |
| It is enough to count what is unread at the survey. | The revision in hand makes the excess, when it takes an order off one unit and gives it to another. So the split is judged too. |
| Thirty readings measure a kind. | They came before its ringing did. It now takes two whole moves. |

## A maker's outage in small pools

At full size a maker's outage cost 1,117 targets in 1,000 pools, and one pool gave 5.1% unasked. The lab's families showed neither, since they have 800 units and ticks of 100 ms.
With known kinds, ticks of 400 ms, links of 20 ms and the same ramp to 90%, it shows both. `crowded-outage` is that setting. Two sets of pools were used for tuning:

| set | pools | the outage | before: misses in all | worst unasked power, % |
| --- | --- | --- | --- | --- |
| A | 200 of 77 to 450 units, as at full size | `m1`, 0.3 s after a target | 228, of which 194 within 10 s of it | 2.4 |
| B | 600 of 45 to 150 units | `m1`, `m2` or `m3`, at any phase | 1,255 | **5.0 and 4.8** |

Traces gave five causes.

1. **The bound knew no time.** It counted a silent load whole until 1.2 s before its latest end, and took every unconfirmed renewal for delivered. In one pool a battery with 32% of the sold power stopped at 43.0 s, and its substitutes were held back until 44.6.
2. **The silence was dated badly.** Slow reporters took the maker's last report, which is too early. Quick ones took their own, which is up to 0.5 s off. A renewal that was wrongly taken for lost made its load last 1.75 s longer than was forecast. That is the likely cause of the unasked power.
3. **Steering planned moves that it could not make.** It counted on the next after 0.3 or 0.5 s. A small pool may be corrected every 0.45 s, which on ticks of 400 ms is every 0.8 s. That is also the sawtooth on ramps: a new target's first revision took overdrive back, and nothing undid the dip in time.
4. **Substitutes that ring counted twice their overshoot,** so quick units could not fill the gap while those rose.
5. **One or two commercial batteries carry 20 to 40% of such a pool.** Their stop is a step, and the band allows an error of about 0.05 s in meeting it. This one is not cured.

Each row changes one thing. The counts are of misses, and differences of under about 10 in A and 25 in B are luck.

| change | set | without | with | unasked power with it |
| --- | --- | --- | --- | --- |
| The bound leaves out units that are only silent | A | 228 | 177 | 2.8% |
| And large silent loads are no longer taken to end 0.4 s late | A | 177 | 144 | 3.2% |
| The maker dates the silence, by the middle between its last word and the first that did not come | A | 117 | 117 | The pool that led to it fell from 2.6% to under 1.1. |
| A pool that is off course may revise at each long tick | A | 129 | 100 | 1.8%. All misses on the ramp went, and commands rose by 2.5%. |
| Moves are planned a long tick apart | A | 100 | 87 | 3.2% |
| Behind late meters, in logs of over 60 units, a rise counts its overshoot once | A; B | 100; 762 | 78; 716 | No change |
| A margin of 30% of the silent power that ends in the next second | 400 like B | 415 | 458 | From 5.3 to 1.4% |
| Every command that may have come by 0.1 s after the latest start of the silence is counted on | B | 716 | 769 | **From 19 to 1.6%**, and from nine runs over 3% to none |
| The margin also looks back by 0.9 s, and not 0.5 | 800 of `crowded-outage` | 546 | 577 | From 4.2 to 1.8% |
| The margin's share grows with the loss | B | 819 | 839 | From 1.9 to 1.4%, and from 2.9 to 0.4% in `crowded-outage` |

The margin looks 1 s either way in the end. With all of them, on seeds that nothing was tuned on, and before the change for flapping links below:

| pools | misses within 10 s of the outage, for each pool | delivered, % | worst unasked power, % |
| --- | --- | --- | --- |
| 300 like A | 0.48, where A had 0.97 | 97.7, where A had 95.0 | 0.1 |
| 600 like B | | 92.8, where B had 89.5 | 2.6 |
| 400 like A, through all 200 s of `whole-target` with its pause and kill | 0.52, where 100 others had 0.72 | 99.2, where those had 98.7 | 0.5 |

**Leaving silent units out of the bound went too far at first.** It was found with every link of 100 to 200 real units down for 3 s in each 6. The bound now leaves out only the load that a unit is presumed to have, and only on a link that has not failed lately.

| what the bound counts of a silent unit | runs | over 3% unasked, and the worst | energy error, % |
| --- | --- | --- | --- |
| All, as before this work | 160 | none, 0.2 | 34.5 |
| Only if it is on probation | 160 | 2, 4.0 | 30.3 |
| Also if it was so in the last minute | 320 | 1, **16.3** | 31.7 |
| Only if it is on probation, or asked for more in case it hears | 480 | 2, 16.3 | 30.0 |
| Only if it is on probation, and otherwise what is beyond its presumed load | 400 | 1, 5.2 | 30.3 |
| **All three** | 400 | none, 1.2 | 33.4 |
| Nothing, even on probation | 40 | 1, 5.7 | 21.3, where the second row has 29.2 |

In the run of 16.3%, a battery with a quarter of the sold power was told to stop just as it fell silent. A silence is dated late, which is the safe side for a renewal and the wrong one for a cut. The outage costs the same with all three, at 97.7% delivered.
The energy that flapping links cost is thus not won back.

The lab's tests then found these. Each is one seed, and none was followed by a new search for unasked power.

| found | cause | change |
| --- | --- | --- |
| The same pool gave 8.3% with a shorter signal | The sum's bound had the lost cut, but also room from the loads that it leaves out. | The forecast counts on a load whose cut of over 1.5% of the sold power may have been lost. That run now gives none. |
| 500 units passed their award by 1.6% | Overshoot counted once, and silent loads not at all. Undoing only the first left 0.6%. | At an award both count as before. |
| 24 units offered 16% of their sold power, and gave 12 | With no quick unit the bound keeps a tenth of each rise, and the offer left that out. | The offer allows for it, so such a pool now offers next to nothing in time. |

**At full size** one run of the first form, with other changes of that day, lost 541 targets in the outage where 1,117 had been lost. Its worst pool gave 0.56% unasked where one had given 5.1.

| tried and lost | result |
| --- | --- |
| No guard at all: nothing unread, no standing orders, no price on unasked power | A has 126 misses. So the guards were only half of the loss. |
| Ticks of 100 ms | Before the changes, 88 misses in 100 pools for 110. After the first two, 118 for 117. Not worth four times the ticks. |
| Load drifts to slow units two or four times as fast, and all of it goes there above 30% of the sold power | 168 to 215 misses for 117. The outage cost about as many, and the ramp more. It does not take the large batteries' load off in the 10 s that there are. |
| The old bound, but only for silent loads beyond 15% of the sold power | Alone it left 3.4% unasked. Beside the margin it was worse than nothing, at 4.8% for 2.6, and why was not traced. |
| The margin only for loads of over 1.5% | 5.9% unasked |
| The margin only holds substitutes back, and takes no load off | 7% fewer misses, but eight runs over 1.5% for one |
| No margin for the first 8 or 12% of the sold power that is lost, and a steeper one beyond | 5% fewer misses, and 5.4% unasked in one run |
| The same margin in pools of 800 | `heard-blind` lost 1.8 points. So it falls with the number of units. |
| Close moves for as long as silent power falls, and not only while holds last | 129 for 115 |
| A first revision on a ramp bears no more risk than any other | 94 for 100, at the price of more notices |

| wrong guess | what showed |
| --- | --- |
| The middle of the span dates a silence well enough. | It did for 400 pools. The next 600 had nine runs over 3%. Rare cases need thousands of runs. |
| Substitutes that leave 1.2 s sooner would do. | The renewals that never arrived kept the bound shut for 1.75 s more. |
| Shorter holds would shrink the doubt. | Not tried, since the traces show no gain in it: the end of a hold is known to 0.1 s whatever its length, and more renewals would fall into the span of doubt. |

**Aims that this did not reach.** `each-setpoint-step` (93.5% for 97), `real-tiny-pools` (97.8 for 99, and both overshoot by up to 29% for 10), `real-losses` (84.9 for 86) and `loss-of-makers` (83.3 for 84), and those two with reported trips (92.5 and 93.3 for 94).
Nothing was tried for them alone. On five seeds the changes above moved those that were run by half a point at most.

What is left of the outage is the step of one large battery. A command that says how its load runs out would turn that into a ramp, and needs a change of the unit protocol.

## What is offered

`in_time_kw` counted every unit at its full setpoint, which the bound on the sum never allows a small pool. Sixty slow units offered 120% of what they had sold, and asked for 100% they reached 90% by the deadline.
Each unit now needs overdrive by its lag, and counts only while the bound has room for that. With a first form of the rule above, counting on all of a unit's time left them at 89% of their offer, and three quarters of it at 97%.
With about 60% they reach 98%, but offer almost nothing. Sixty real units offer 100% of what they have sold, and not 150%. It costs no target, since steering does not read it.
The test is `InTimePowerTest.aSmallPoolFollowsWhatItOffers`.
