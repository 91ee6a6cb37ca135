# A lost coordinator should cost no target

**The aim is missed.** It was 97.5% delivered in `real-failovers`, with under 5% false alarms. A successor still waits out a window of 1.5 s.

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
A link that turns slow voids the commands on their way, and the first sign of it comes a report later. A renewal under a wider window then comes after the hold has ended. Widening at the first silence is still untried.

## A node that is cut off

Most false alarms came from it: it hears no coordinator, so its timer speaks. But its units report commands that its log lacks (`SuccessorSigns`).

| option | why |
| --- | --- |
| Say nothing while any unit shows a later revision | The first trial: 11.6 to 4.3%. One faulty agent could silence the node, and an operator who reaches only that node would hear nothing. |
| **Mark its notices while three units show a later epoch, new epochs keep coming, and the cut is under 10 s old** | Chosen. A new epoch shows that the operator's targets reach the majority. Each target still has a notice by its deadline from this node too. |

One pair of drills had 1,600 real units in four pools, a sharp signal and four cuts of 8 s. False alarms fell from 23.0 to 5.2%. Neither had a silent or an unalarmed miss, and both kept all five promises.
They delivered 87.8 and 90.4%, which is the noise of one run.

The alarms that are left come in the first two seconds of a cut, before any successor may send. A pool's own log has no units if it has shards, so those pools gain nothing.

## Not done

- **A checkpoint every 2 s, with the overdrive's memory.** Its gain below is within its error, and it would cost about 0.4 microseconds for each unit and second.
- **A handover with no wait.** A planned one waits out the window as any other. The leader could narrow its last windows to what the links need, and so save about 0.9 s.
- **A successor's overshoot at full size.** Three of 1,000 pools passed a falling target by 5 to 11% of the sold power, 1.3 s after a successor's first plan. Their former leader had shed revisions, so the wait was 3 s.
  The setpoints' sum hardly changed, so load had moved from slow units to quick ones. The lab did not show it in 240 runs of 830 real units: with a window of 3 s, a leader that sheds, a successor with no checkpoint, or commits of up to 0.7 s.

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
