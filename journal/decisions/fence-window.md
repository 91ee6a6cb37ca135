# A fence window that follows the links

**Problem.** A successor waits out the fence window, 1.5 s. The aim was a p99 dispatch of 600 ms through `peak-failover`, with no loss on slow links. **It is missed, and the fixed window stays the default.**

`NarrowWindow` keeps the times that commands took, and asks for what all but one in 1,000 need. Once 2% miss, or 1% of the units fall silent together, it is whole for 10 s. `Reviser` adds what slow commits and long ticks take.
A `fence_ms` under 1,500 turns it on, and is its least. Each entry has always logged its own window, and a successor waits for the last to end. `fence.pml` now lets the coordinator choose, and fails if the successor goes by its own choice, or by the newest entry alone.

| the gate's ten seeds, delivered % | fixed 1.5 s | from 500 ms |
| --- | --- | --- |
| `far-away`, `delay`, `slow-commits`, `failover` | 100 | 100 |
| `loss-of-coordinators` | 100 | 99.8 |
| `real-failovers` | 95.2 | 92.6 |
| `stalls-down` | 91.6 | 89.6 |
| `late-both-ways` | 99.6 | **89.8** |

That was before the allowance for commits. Links that are always slow lose nothing. Links that turn slow lose about two targets each time, since no measure can foresee it. The loss in `real-failovers` was not traced.

On real processes (9,000 units, one run, four cores of a full machine) it delivered 99.7%, with a p99 of 1,298 ms. The worst dispatch of four faults in nine was under 210 ms, and of the others 0.6 to 2.8 s. Whether windows were whole then, or elections slow, was not traced.

## Widening at the first silence

Links that turn slow both ways first seem silent, and their commands are found lost only two seconds later. These are seeds 101 to 112, with a least window of 800 ms.

| delivered, % | `late-both-ways` | `stalls-down` |
| --- | --- | --- |
| The fixed window | 99.2 | 91.5 |
| The narrow one, as it was | 89.4 | 89.6 |
| **It widens when units fall silent** | 98.0 | |
| And the planner forgets commands that it must have voided | 98.6 | 89.6 |
| And a unit that lost one gets it again, with no probation | 99.1 | 90.0 |

The last two are not in. Their gains are within their errors of 0.7. The first could take a command out of a proof's bounds, and the second would spare every deaf unit its probation.
A window that one command in 200 missed was whole for half of the time, since that tail alone passed 2% now and then. With one in 1,000 it is 800 ms on average.

## Why it is still not the default

It was built as the default, with a least window of 900 ms, and held against the gate's baseline on ten seeds.

| delivered, % | fixed | narrow |
| --- | --- | --- |
| `delay`, `one-way`, `blinks` | 100, 100, 98.2 | the same |
| `stalls-up`, `real-blinks` | 97.1, 98.9 | 97.5, 99.6 |
| `stalls-down` | 91.8 | **89.1** |
| `long-stall` | 88.9 | **83.8** |

A hold has 1.5 s left when it is renewed. If the way down suddenly takes 1.2 s, the renewal is void, and its repeat would have to leave within 0.25 s. No report can show the delay so soon.
So each such onset costs about one target, whatever the planner does. Longer holds would mend that, and cover every trip later.

A failover gains less than a tenth of a target: 0.6 ± 0.4 points in `real-failovers`, with a least window of 700 ms, elections after a silence 0.2 s quicker, and the two options above. With no wait at all it would be 1.2.
So the narrow window pays only where coordinators are lost ten times as often as a downlink stalls for a second. The measure of the links is kept in every pool, since [a planned handover](failover-at-no-cost.md#a-planned-handover) uses it.
