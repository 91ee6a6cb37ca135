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
| To a unit out of reach, or a cut on a failing link, if it is over 1.5% of the sold power | All of it | up |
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

**Seen once, and not traced.** Seed 5 of `StrayPowerTest.alsoWhenItIsLostEarlyInTheFall` strayed by 5.2%, since slow units were still coming down when the majority was lost. The next change of steering gave that seed 1.0%, which is luck and no fix.

| wrong guess | what showed |
| --- | --- |
| A unit's goal less its reading is all that is on its way. | An earlier, higher order may still be in its dead time. |
| An order counts only up to the unit's ceiling. | The wrong ceiling was the cause. |
| Staying short is enough. | Steering's own trades between tiers kept the worst case high: 24 units delivered 45%, and 62% with few trades. |
| It is enough to count what is unread at the survey. | The revision in hand makes the excess, when it takes an order off one unit and gives it to another. So the split is judged too. |
| Thirty readings measure a kind. | They came before its ringing did. It now takes two whole moves. |

## What is offered

`in_time_kw` counted every unit at its full setpoint, which the bound on the sum never allows a small pool. Sixty slow units offered 120% of what they had sold, and asked for 100% they reached 90% by the deadline.
Each unit now needs overdrive by its lag, and counts only while the bound has room for that. With a first form of the rule above, counting on all of a unit's time left them at 89% of their offer, and three quarters of it at 97%.
With about 60% they reach 98%, but offer almost nothing. Sixty real units offer 100% of what they have sold, and not 150%. It costs no target, since steering does not read it.
The test is `InTimePowerTest.aSmallPoolFollowsWhatItOffers`.
