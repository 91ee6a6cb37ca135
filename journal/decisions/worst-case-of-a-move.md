# The worst case of a move that no reading has shown (built twice, and not in)

**Problem.** [The bound on the setpoints' sum](overdrive.md) leaves [P57](../bugs/P57-unasked-power-at-a-jump.md) and [P2e](../bugs/P2e-the-last-units-of-a-parent.md). In traced runs the sum was within its bound, and power was not.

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
It is [a patch](../patches/worst-case-of-a-move.patch), whose change to the planner's page has the terms. Only its room for lost inverters is in (`LostInverters`).

| an unread order | may bring | these add |
| --- | --- | --- |
| A rise | Twice its kind's overshoot, and 20% while the kind is not measured | up |
| To a unit that seems to stand | All that was taken off it, and 30% of its step | up |
| A cut | 40% of it, and all of it on probation | as squares |
| To a unit out of reach, or a load against the target that cannot be changed now | All of it | as squares |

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

## The whole patch

Targets delivered in %, and runs with over 3% of unasked power. The seeds begin at 3001, and nothing was tuned on them. The units are real.

| | reversal, 24 units, 200 runs | sharp, 40 units, 100 runs | sharp, 120 units, 40 runs | start from rest, 47 units, 100 runs | outage and failover, 100 units, 30 runs |
| --- | --- | --- | --- | --- | --- |
| Neither | 58.5, 8 | 69.3, 1 | 87.5, 0 | 64.1, 2 | 84.6, 0 |
| [Known kinds](kinds-in-the-catalog.md) alone | 63.5, **13** | 78.9, 1 | 92.8, 0 | 67.1, 2 | 91.6, 0 |
| The rule alone | 62.5, 1 | 65.9, 0 | 86.2, 0 | 57.6, 0 | 81.3, 0 |
| Both | 79.3, 0 | 79.9, 0 | 93.2, 0 | 62.0, 0 | 87.5, 0 |

A first target of 200 ringing homes passes 3% in 6 runs of 10 without it, and in none with it. Known kinds alone do not cure unasked power: the worst of those reversals gave 9.6%.
The gate, a drill, the seeded worlds and the cost in processor time were not run with the patch.

**Why it is not in.** It had too little time to pass the tests, of which the lab's alone take a quarter of an hour on five cores. Its first form failed 15 of them, and these were real faults of the rule:
room was made for frozen meters whose inverters still follow, and for loads that only the log knew of; prompt units that rest were held back; and a reversal at the award was late. All are mended in the patch.
Each later form failed three or four, and seldom the same. These are known of the last two forms, on which most of the suite did not run:

| test | seed | found, and allowed |
| --- | --- | --- |
| `OvershootWithoutFaultTest.noJumpBringsUnaskedPower` | 29 | 3.8%, and 3. It was not traced. |
| `norAStartFromRest`, which the patch adds | 62 | 5.0%, and 3. A unit with late commands went on after its hold was taken to have ended. |
| `CloudOutageOvershootTest.butTheirPoolDoesNotPassZero` | 6 | 4.8 kW past zero, of 2,000 sold, and none. |
| `MarkedNoticeTest.promptMetersProveIt…` | 41 | One notice that awaits meters, and none. See below. |

The next attempt should begin with these, and land before other changes of timing. The first form of the rule, whose code is lost, had a false `met` on one seed. No run of this form had one.

## What was tried and lost

| option | result |
| --- | --- |
| Every order beyond the estimate counts whole | No run over 3%, but 24 units delivered 36% where they had 54. |
| A quarter of all load that was taken off, added up | A regression of true power on 21 features of 115,000 surveys chose squares instead, and linear terms only for units that seem to stand. |
| Rises of all quick units count 20% | `real-sharp` fell from 95.5 to 87.7%. |
| Ringing takes away a large pool's wider room | Ringing fleets delivered 78% and not 87, and one run still gave 4.4%. |
| Unmeasured kinds with prompt meters count 20% in a pool of any size | The first move then comes in dribbles, gain and lag are learned worse, and slow pools of 120 strayed by over 1% in 4 runs of 200. So only logs of up to 60 units do so. |
| Trades are limited with prompt meters too | It gained nothing there, and left other loads on units than the tests' seeds had. |
| No rule on power that meters have shown | A kind that small moves have measured is not known for a large one: slow pools passed their first jump. The patch keeps it. |
| No margin for unseen moves (`AimClearance`) | With known kinds it gains 0 points at 40 units and 2.6 at 120. Without them, reversals over 1.5% went from 1 to 7 of 400, and one passed 3%. It stays. |
| No margin after a rise (`SettlingMargin`) | `all-slow-sharp` goes from 80.9 to 88.0%. But 8 of 200 slow pools then pass their last target by over 1% of the sold power. It stays. |
| No stopping short for ringing | 10 of 40 ringing runs passed 3%. It stays. |
| The award bounds the setpoints' sum with no room at all | Nothing passed it by over 0.2%, but a reversal delivered 92.0% of it, and its test asks 92.4. |

Several of the lab's tests hold only on their own seeds. `StrayPowerTest.alsoWithNoQuickUnits` failed on 2 of the next 200 seeds without the patch.
In `MarkedNoticeTest`, seed 41 has a sound meter whose noise repeats a value three times at 76 s, and the test fails whenever that unit has a load. Each change of steering draws such luck anew.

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
