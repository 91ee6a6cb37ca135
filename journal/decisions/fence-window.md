# A fence window that follows the links

**Problem.** A successor waits out the fence window, 1.5 s. The aim was a p99 dispatch of 600 ms through `peak-failover`, with no loss on slow links. **It is missed, and the fixed window stays the default.**

`NarrowWindow` keeps the times that commands took, and asks for what all but one in 200 need. Once 2% miss, it is whole for 10 s. `Reviser` adds what slow commits and long ticks take.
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

Not tried: widening as soon as units fall silent, and no probation for a command that only a narrow window lost.
