# Silent units: holds, evidence and proof

## When to substitute

All three timings are in the planner, and the lab runs each. Delivery rate over 660 targets at c2f4d8a, with 15% of the units hit at full
activation:

| timing | maker silent | random share silent | maker trips | random share trips |
| --- | --- | --- | --- | --- |
| at once | 95.15% | 95.00% | 97.42% | 96.82% |
| as holds end | 100.00% | 99.70% | 94.85% | 95.00% |
| by evidence | 100.00% | 99.70% | 97.27% | 95.00% |

Waiting is free when the link failed, and costs one to one and a half more targets than acting at once when the units tripped. Acting at
once costs nearly three when the link failed. So with no evidence it pays to wait, unless trips are about twice as common as
failed links. The evidence that is used is a cloud that still speaks while all its units are gone. A trip of a random share
looks exactly like lost messages, and is the largest gap to the oracle.

The same evidence misleads when only one pool's messages of a maker are lost while its cloud stays up. That overshoots as
substituting at once does.

The first rule took any recent message from the cloud for a sign of life. Reports that were already on their way then made
a delayed cloud look like a trip: overshoot 10.7%, and 96.1% delivered. Now it takes a later message with no report in it,
and no break in the last 3 s: 100%.

That rule still failed in pools of a few hundred units, where a cloud's last message before an outage is often empty. On real
processes a plain outage of 45% of such a pool overshot by 41%. Since 21c64f7 the empty message must come when more reports were surely due,
and the same drill overshot by nothing.

## Substitutes that ran ahead

The generated fleets hid a bias. With a constant target, identical units at the default physics, and outages of makers with 20 to 45% of a
pool, power rose 4% above the target while the holds ran out. Poorly learned units were the first guess, but the bias stayed after 24 s of
random steps, and the oracle had it too. The cause was the plan's own timetable. Its first move was sized to last half a second, but revisions
came every 0.2 s and topped it up each time.

Delivery rate in the lab, one seed each:

| moves at, in s | the uniform fleet | a calm fleet of very quick units | all 34 families |
| --- | --- | --- | --- |
| 0, 0.5, 1, 2 | 81.3% | 98.7% | 96.44% |
| 0, 0.25, 0.5, 1, 2, always | 97.3% | 93.8% | 96.10% |
| 0, 0.3, 0.6, 1, 2, always, at a higher price | not run | not run | 96.43%, and energy error in calm 1.78% against 1.65% |
| 0, 0.3, 0.6, 1, 2, only while silent units hold over a band | 92.9% | not run | not run |

The last was chosen, since it leaves a calm pool's steering as it was. Of ten families with silent units, it cost 1.2 points in `stalls-up` and
`heard-blind`, and moved the others by 0.3 at most. On real processes the uniform fleet went from 83.0% to 95.1%, and one with
shorter outages from 86.8% to 100%, in one run each.

## Which commands got through

A round of renewals that leaves just as a link fails decides whether a quarter of the silent power lasts 2 s longer. The cut is
dated from the mean of the times at which the silent units were last heard. Errors were always overshoots. A unit's events
are dated late by its quickest uplink delay, so commands seemed to arrive after the cut. With that allowed for, a maker outage
cost none of 1,320 targets; a run with shorter holds just before it had lost 4 of 660.

## How long a hold

| renewal cycle, least time left | random trip: delivered, longest outside | failover: delivered | commands a unit and second |
| --- | --- | --- | --- |
| 2 s, 1.4 s | 94.85%, 4.0 s | not run | 0.71 |
| 2 s, 1.1 s | 95.15%, 3.7 s | 99.24% | 0.72 |
| 1.5 s, 1.2 s | 95.45%, 3.5 s | 99.55% | 0.83 |

Short holds end the doubt sooner, but the lab was too kind to them. With 1.75 s and 1.35 s, 9 of 163 failovers on a real cluster
lost a target. A successor waits out the fence from the last revision, and a revision that renewed nothing left holds too
short for that. Now every correction renews, a round goes just ahead of each target, and at least 1.5 s is left (7efa246).

Aiming high while a silence is unexplained buys little. Going from 0.4 to 0.65 of a band won 2 targets in trips and lost 1 in
failed links. A later sweep, with 990 targets a cell, put it at 0.3:

| bands | `share-trip` | `late-both-ways` | `large-one-way-in-steps` |
| --- | --- | --- | --- |
| 0.5 | 94.85% | 96.87% | 98.08% |
| 0.25 | 94.85% | 97.58% | 98.69% |
| 0 | 94.65% | 97.07% | 98.28% |

## When the rest are too few

Silent units that may hear are asked for what the others lack. Power still dipped by a tenth, since the slow ones among the others take seconds to give what they have.

The first fix added those units' whole lag to the request. `heard-blind` rose from 95.5% to 97.7%, but that family was all it had been tuned on. On six other
shares and levels it overshot, and five were worse by 12 to 17 points: slow silent units fade as slowly as the others rise, which it ignored.

The request now comes from the forecast 1.1 s ahead, which has both, and is never less than before. Five of the six cases stayed within 2 points,
the sixth rose from 76.7% to 84.4%, and `heard-blind` gains about one point. Looking 1.8 s ahead overshot by up to 14%.

## When the fault is ours

A starved node makes every unit look silent or deaf at once. Treating each by the usual rules was worse than the first planner.

| case | before | change | after |
| --- | --- | --- | --- |
| reports of the whole pool stall for 1 to 8 s | 82.7% | steer as if the units heard (01b13fc) | 91.8% |
| every message is 1 s late for 10 s | overshoot 40% | give up no command while most are late (c2f4d8a) | 6% |

The first row also includes the lab keeping more than one clock pair, as a holder does.

Traces of the misses that were left put them at the two edges of such a stall. Units are missed, and come back, over half a
second, and for that long the pool looked as if it had lost only a part. So the rest was moved to make up for power that was
still there. Blind steering now starts when nobody at all is heard, and outlasts the return (0457287). It also used to count
on a maker that had been out for long before. Leaving those units out was most of the gain in `blinks`.

| family, seeds 501 and 502, 3,000 units | before | after |
| --- | --- | --- |
| stalls-up | 93.18% | 98.18% |
| blinks: pool-wide silences of 1 to 5 s, two of them during a maker's outage | 86.21% | 99.85% |

Outlasting the return by 0.6 s or by 1 s made no difference. It is 0.75 s.

Silence was still judged from 0.5 s into such a stall, and blind steering began at 0.75 s. In between, makers went quiet one by one and were substituted.
Judging from 0.7 s gained about 0.5 points in `stalls-up` and 0.4 in `long-stall`, and lost about as much as the first in `blinks`.

Widening the fence window as soon as nobody is heard cut the energy error of `long-stall` from 3.6% to 1.2%, and gained 1.2 points. It was left out: overshoot
rose from 13% to 20%, and any short stall of a node would double the wait of the next failover.

## Proof

[Later holes in the proof](proof.md), and [late links](late-links.md), have pages of their own.

The first planner called a target met when the latest reports summed to it. Those reports are of different ages, and seeded
simulation of a whole pool found a silent miss in about 4% of seeds. The witness instead bounds pool power at common instants.
The same simulation then found two more holes:

- A new process cannot tell that all of a unit's reports are late. Now no report is proof until a command's round trip has
  bounded its age.
- Power between two readings was taken to be near a straight line. A unit that settles at once, or turns back, is not. 16 of
  20,000 seeds failed; with a margin for both, none does.

The margins are statistical (3.5 deviations, with a meter noise of 0.3% of nameplate assumed), so a false proof is rare and
not impossible.

The price is a needless notice on the target that is due just before an outage is noticed: about one for each pool and outage.
Trusting the model while a cloud is down would remove it, and would be a silent miss whenever the same units also tripped.
That trade was refused, so runs with several outages in two minutes are above the goal of 2%.

A fleet that is both flaky and far away (40 drops of 10 s a unit and hour, latency 200 to 900 ms) gets a needless notice on
about 70% of its targets. That is unsolved. Each row is 51 targets or more:

| change | needless notices | verdict |
| --- | --- | --- |
| the same fleet with a latency of 50 ms | 8% | |
| the same fleet with no drops | 39% | Reports of a unit with a round trip over 1 s are never proof. |
| no drops, and round trips up to 2 s taken as proof | 22% | Unsound: a reading could be from before the due time. With drops it gains nothing. |
| aiming up to 0.7 of a band high, in place of 0.5 | 73% | No gain, and more misses in other families. |
| reaching each target 0.5 s sooner | 71% | No gain. |
