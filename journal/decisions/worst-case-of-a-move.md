# The worst case of a move that no reading has shown (tried, and not in)

**Problem.** [The bound on the setpoints' sum](overdrive.md) leaves [P57](../bugs/P57-unasked-power-at-a-jump.md) and [P2e](../bugs/P2e-the-last-units-of-a-parent.md). In traced runs the sum was within its bound, and power was not.

| trace | cause |
| --- | --- |
| 200 ringing homes, a first target | They swing by 30% before any reading shows it. |
| 24 real units, a reversal | A unit that rests at zero is taken for weak. Its load goes to others, and then it follows all that it was told. |
| `each-setpoint-step` 709, 9.7% | Steering planned a rise on one tier and a cut on another. The rise was made, the cut was not, and the sum passed its bound by 5% of the sold power. Rounding was not the cause. |
| `heard-blind` 3 and `pool-silent` 10 | Substitutes for 70% of the pool came a moment before its holds ended. |
| `each-meter-1s` 1 and `each-sleep` 10 | The first is at the first target. In the second, sleepers woke with a net load against the target. Neither was traced further. |
| [A start from rest](../bugs/P190-a-start-from-rest.md) | A large unit's order comes late, or outlasts what was presumed, after its load has gone to others. |

**The rule that was tried.** The same bound holds for the sum of the setpoints and what unread orders may bring beyond it:
30% of a rise on a kind that is not measured, a quarter of a load that was taken off, all of it from a unit that seems to stand or is on probation, and the orders of absent units, added as squares.
Three smaller rules go with it. Little load passes between tiers while there is no room. Rises are made smaller if a split passes the bound. All silent load ends 0.1 s late.
It replaces `Overdrive`'s terms for blind moves and for power that meters have shown.

## Cost

Targets delivered in %, and runs with over 3% of unasked power. The seeds begin at 3001, and nothing was tuned on them. The units are real.

| | reversal, 24 units, 100 runs | sharp, 40 units, 30 runs | sharp, 120 units, 20 runs |
| --- | --- | --- | --- |
| Neither | 58.3, 3 | 73.9, 0 | 90.2, 0 |
| [Known kinds](kinds-in-the-catalog.md) alone | 60.8, **8** | 79.8, **1** | 92.9, 0 |
| The rule alone | 61.1, 0 | 74.4, 0 | 89.3, 0 |
| Both | 73.1, 0 | 80.1, 0 | 92.5, 0 |
| The rule, but with no worst case | 70.0, 7 | 77.6, 0 | 90.4, 0 |
| The rule, but with rises left as they are | 61.7, 3 | 75.6, 0 | 89.6, 0 |

So known kinds alone deliver more, and do not cure unasked power. On seeds from 1, the same reversal passed 3% in 10 runs of 200 with neither, and in 0 of 50 with known kinds, so chance may explain the 8. With the rule, a first target of 200 ringing homes passed 3% in 0 runs of 10, and not 6.
All families on two seeds delivered 96.1%, and not 96.3%, with no run over 3% where there had been one. The five runs of the gate that are named above came under 3%.

**Why it is not in.** It broke eleven of the lab's tests. Some may be luck of their seeds, and that was not settled. These are not:

- It is late in a young pool: after a reversal at the award, and in a slow pool's last jump.
- `noJumpBringsUnaskedPower` still failed, with 5.5% on one seed. So did a start from rest with late commands, with 9.5%.
- Meters that begin to read 5% high gave two false `met` on one seed. That was not traced. Without the rule, and with a later form of the proof, 120 seeds had none.

| wrong guess | what showed |
| --- | --- |
| A unit's goal less its reading is all that is on its way. | An earlier, higher order may still be in its dead time. |
| An order counts only up to the unit's ceiling. | The wrong ceiling was the cause. |
| Staying short is enough. | Steering's own trades between tiers kept the worst case high: 24 units delivered 45%, and 62% with few trades. |
| Thirty readings measure a kind. | They came before its ringing did. It now takes two whole moves. |

## What is offered

This part is in. `in_time_kw` counted every unit at its full setpoint, which the bound on the sum never allows a small pool. Sixty slow units offered 120% of what they had sold, and asked for 100% they reached 90% by the deadline.
Each unit now needs overdrive by its lag, and counts only while the bound has room for that. With the rule above in place, counting on all of a unit's time left them at 89% of their offer, and three quarters of it at 97%.
With about 60% they reach 98%, but offer almost nothing. Sixty real units offer 100% of what they have sold, and not 150%. It costs no target, since steering does not read it.
The test is `InTimePowerTest.aSmallPoolFollowsWhatItOffers`.
