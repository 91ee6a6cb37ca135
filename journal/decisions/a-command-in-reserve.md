# A pool that is on course keeps a command in reserve

**Problem.** A unit may get 1.4 commands a second, and a small pool revises two to eight times a second. Its few quick units take every correction, however small, so their budgets stood at the floor.
When the target jumped they could not be moved for up to 0.9 s, and steering drove homes with late meters in their place. Traces of [N33](../bugs/N33-first-short-of-a-jump.md) and [P4](../bugs/P4-overshoot-without-fault.md) showed it.

**Rule.** While the last survey found the pool on course, a unit is moved only if it has three commands to spare. A new aim, a pool off its course, a wind-down and an [unwinding](no-fighting.md) need two, as all did before (`Placing`).

| 60 sharp runs of 120 real units | delivered, % | false alarms, % | worst overshoot, % | travel |
| --- | --- | --- | --- | --- |
| Before | 87.1 | 2.7 | 20 | 1.46 |
| A reserve, also while unwinding | 89.7 | 2.3 | 9 | 1.40 |
| **A reserve, but not then** | 88.9 | 2.3 | 9 | 1.41 |
| The first, and a jump may take the last command | 89.5 | 1.9 | 9 | 1.38 |
| That, later moves that count on spent units, and shorter holds | 87.9 | 1.6 | 11 | 1.39 |

With a reserve while unwinding, 16 of 40 small pools still worked against themselves a minute after a fall, where 11 did. With the chosen rule 14 do.
The gate was run on the first form, together with the [changes to shares](../bugs/P2h-an-heir-that-comes-back.md). Delivery stayed at 96.27%, and mean overshoot went from 0.34 to 0.26%.

**Cost.** A small correction can wait 0.7 s longer. Calm small pools gain nothing.

## Steering by the energy counters lost

In small real pools the estimate is often off by a band or two for seconds, and the counters show most of that. So their sum was added to the forecast.

| what was added | 60 calm pools of about 80 units: delivered, % | 30 sharp runs of 120: delivered, % | of those, overshoot by over 3% |
| --- | --- | --- | --- |
| Nothing | 98.6 | 87.7 | 4 |
| What late meters' counters show beyond their noise | 98.5 | 85.4 | 8 |
| All that they show, smoothed over 1 s | 98.7 | 84.9 | 9 |
| Three fifths of it, over 0.5 s | 98.9 | 85.7 | 11 |
| What all counters show beyond their noise, over 1 s | 98.5 | 86.4 | 7 |

None was kept. Not tried: doing so only under a target that stands.

## A thousand pools, with no shortage of CPU

The pools of the recipe `thousand-pools` were run one by one in the lab, before this change.

| | delivered, % | worst overshoot, % | false alarms, % | unalarmed, of plain misses |
| --- | --- | --- | --- | --- |
| All 1,000, with no fault | 99.2 | 5.9 | 0.0 | 2 of 59 |
| 300 of the smaller ones, each with its coordinator killed and later cut off | 98.7 | 5.9 | 6.2 | 1 of 26 |

So the threefold overshoots of the drills do not come from steering small pools. The false alarms fall in the time of the cut, when a node that hears no coordinator must say so.
With the first five targets, which no score counts, 96.0% are delivered. The scored corridor does not reach back to rest, so nearly every pool misses its first.
