# A lost coordinator should cost no target

**The aim is missed.** It was 97.5% delivered in `real-failovers`, with under 5% false alarms. On seeds 341 to 388 it delivers 96.0%, with 5.0% false alarms, and 97.9% with no fault at all.
A successor still waits out a window of 1.5 s, unless the handover was planned.

## Where the time goes

Three pairs of drills at d09c1768 had nine faults each, with real hardware and a sharp signal.

| seconds after the fault | kill | pause or silent cut |
| --- | --- | --- |
| Detection, election, replay and first plan | 0.13 to 0.17 | 0.6 to 0.9 |
| First proposal | 1.43 to 1.49 | 1.29 to 1.40 |
| Floor, with the way to a unit (an estimate) | 0.05 to 0.2 | 0.45 to 0.6 |

The lab elected in 0.2 to 0.42 s after any fault. It now takes the times of the first row. Both are inside the fence wait, so **quicker detection gains nothing while the window is 1.5 s**, and it was left as it is.

## What each change gains

| `real-failovers`, 800 units, seeds 101 to 116 | delivered, % | false alarms, % |
| --- | --- | --- |
| Real election times | 93.4 | 11.2 |
| And a node that is cut off leaves alarms to its successor | 92.7 | 5.0 |
| And the [window that follows the links](fence-window.md), from 0.5 s | 93.1 | 5.9 |

The error of each delivery rate is about a point. The second change alters no rule of steering, but logged notices draw each run's luck anew.

**The narrow window stays off.** It gains nothing that 16 seeds show, and at d09c1768 it lost 3.4 points on rough links and 9.8 in `late-both-ways`.
A link that turns slow voids the commands on their way, and the first sign of it comes a report later. A renewal under a wider window then comes after the hold has ended. [Widening at the first silence](fence-window.md#widening-at-the-first-silence) mends only links that turn slow both ways.

## A node that is cut off

Most false alarms came from it: it hears no coordinator, so its timer speaks. But its units report commands that its log lacks (`SuccessorSigns`).

| option | why |
| --- | --- |
| Say nothing while any unit shows a later revision | The first trial: 11.6 to 4.3%. One faulty agent could silence the node, and an operator who reaches only that node would hear nothing. |
| **Mark its notices while three units show a later epoch, new epochs keep coming, and the cut is under 10 s old** | Chosen. A new epoch shows that the operator's targets reach the majority. Each target still has a notice by its deadline from this node too. |

One pair of drills had 1,600 real units in four pools, a sharp signal and four cuts of 8 s. False alarms fell from 23.0 to 5.2%. Neither had a silent or an unalarmed miss, and both kept all five promises.
They delivered 87.8 and 90.4%, which is the noise of one run.

The alarms that are left come in the first two seconds of a cut, before any successor may send. A pool's own log has no units if it has shards, so those pools gain nothing.

## What a successor lacks

Nine failovers cost `real-failovers` 2.7 ± 0.5 points against the same seeds with no fault. Half of those misses are targets that are due within 2 s of the fault. Each row is paired, with 40 or 48 seeds.

| change, by itself | points | kept |
| --- | --- | --- |
| The checkpoint has how much power meters have shown in each direction | +0.55 and +0.9 ± 0.4, on two sets of seeds | Yes. Without it a successor's first reversal had no overdrive. |
| A checkpoint every 2 s | +0.3 ± 0.3 | No. It is 200 bytes a unit to each follower, which at full size would double a node's traffic. |
| One every 4 s, for 6 s after power has jumped | +0.2 ± 0.4 | Yes. A smooth signal never sets it off. |
| No fence wait, and elections 0.2 s quicker | +1.2, on top of a checkpoint every 2 s | It is unsafe, and only shows what any window could gain. |
| With those, no new fit of an inherited kind, and a first plan that need not sum to a standing target | -0.15 | No. |

A successor that had missed commands also [gave their load out again](../bugs/P210-unseen-load.md).

## A planned handover

The leader used to hand over just after a target's first revision, and the pool then had none for 1.55 s.

| option | |
| --- | --- |
| Narrow all windows first, and then hand over | The last whole window must run out anyway, and any moment of the period is then as good as the next. |
| **Let all further windows end with the one that is open** | Chosen. The wait ends when it did, before the next target, and the leader steers until only what the links need is left. No entry's window is trusted that is not logged, so `fence.pml` covers it as a later, narrower entry. |

The leader also leaves its successor 0.2 s and 20 µs a unit for the election and the replay. The coordinator of a pool with shards still hands over at once, since it does not know what its shards' links need.

## A starved node's window

It was 3 s whatever the node's commits took, and its successor waited as long. It is now what the links need, three times the slowest recent commit, and the age of the echoes.
With quick commits that is the usual 1.5 s. The factor of three is a guess, and was not measured on nodes with half of their processor.

## On real processes

These are drills of `peak-failover` with 3,600 real units in nine pools, three sites and 25 ms of `lag`, on four cores. Each is one run of 900 targets, so a point is noise.

| | delivered, % | false alarms, % | p99 dispatch, ms | a pool's gap between revisions, s | unasked, % |
| --- | --- | --- | --- | --- | --- |
| No faults (bf265c74, beside another drill) | 96.4 | 4.2 | 207 | | 1.1 |
| Nine faults, in the same way | 92.1 | 13.4 | 994 | 1.4 to 1.9 | 5.3 |
| Nine faults (8f19c121) | 95.8 | 7.4 | 1,260 | | 0.2 |
| Nine faults, with `fence_ms` 700 (92868f9d) | 95.7 | 8.4 | 793 | 0.8 after a kill, 1.2 after a silence | 0.9 |
| Nine nodes rested in turn, with 39 handovers under a target (92868f9d) | 96.8 | 3.5 | 129 | 0.73 to 0.94 | 0.8 |

All kept the five promises, and none had a silent miss. The second had [a fault of that commit](../bugs/P210-unseen-load.md). Its unasked power came 15 s after a fault, when the two drills starved a node into one revision in 2 s.

## Not done

- **Noticing a silence in 0.4 s.** With the narrow window, two of the fourteen successors of a silent leader proposed after 0.76 s, and the others after 0.95 to 1.3 s.
  The likely cause is that followers are wary for 20 s after any late beat, and a node that comes back causes some. Under the usual window a quicker election gains nothing, so it was left.

## The bridge, which is not shipped

The successor dispatches at once, under the token of the newest committed revision. It picks a moment 3 to 5 s ahead, ends all those commands' windows by then, pauses for 0.55 s, and raises the token.
A Spin model of four coordinators holds, and fails without each of its three safeguards. No fence was breached in over 2,000 node faults in the lab.

**But a deposed coordinator's command can then land after its successor's first.** A battery must never act on a command of a coordinator that is fenced out, so it is not in.

| each by itself, at d09c1768 | `real-failovers`, 24 seeds | on rough links, 10 seeds |
| --- | --- | --- |
| As it was | 94.5 ± 0.8% | 97.1 ± 0.6% |
| No faults at all | +1.1 ± 0.7 | |
| The bridge | +0.5 ± 0.5 | -1.4 ± 0.9 |
| The bridge, with a pause of 1.45 s | -0.4 ± 0.5 | +0.3 ± 0.5 |
| A checkpoint every 2 s, with the overdrive's memory | +0.4 ± 0.5 | |
| Elections three times as quick, on top of both | -0.4 ± 0.6 | |

With the bridge, that checkpoint and the quiet node, three drills went from 90.9, 87.4 and 89.0% to 96.5, 93.0 and 88.9%. Each is one run on busy cores.

[`failover-trials.patch`](../patches/failover-trials.patch) applies to d09c1768, and has the model as `rig/models/bridge.pml`. It is trial code with no tests, and also has that day's other trials.
Each is behind a switch, such as `TIDEWELL_TRIAL=bridge=2,renewMs=2000,carry=1,witness=1`.
