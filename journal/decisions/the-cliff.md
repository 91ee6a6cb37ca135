# A starved node should slow down in proportion

**Aims.** 95% delivered at three quarters of the processor that nodes need. At half, 70% in `overload` and 50% in `overload-small-pools`.
**At three quarters large pools now deliver 88 to 99%, against 43%. Both aims at half are missed.**

## Method

`tidewell drill` ran on five vCPU of a busy EPYC, one drill at a time. Three quarters is `overload` with `share: 0.75`. Delivered counts the targets that were due during the fault, which was 40 s or the recipe's 60 s.
Each ration is a share of what that node had just used, and the three nodes' sum varied from 1.5 to 2.9 cores. **A run that happened to need more did better**, so the need stands beside each figure.
Most trials ran with a profiler and without the ahead-of-time cache (†). Builds shared the cores during those marked ‡. Other work on the nodes' cost landed between the rows. No row is repeated often enough to give a change's gain by itself.

| code | `overload`, three quarters | `overload`, half | small pools, half |
| --- | --- | --- | --- |
| a9617d78c | 43 (1.9), 60 s | 24 (1.8), 60 s | not run |
| No triage, no shedding of revisions, ticks of 1 s | | 22 (1.8)† | 7 (4.2)†‡ |
| No triage, shared surveys, and each tick reads all that waits | | 32 (2.0)† | |
| No triage, shared surveys, a pause after each tick, and no compiler traps | | 25 (2.5)† | |
| Shared surveys and the pause | 45 (1.9)† | 12 (1.9)† | |
| With [O400](../bugs/O400-a-large-pool-starved-unseen.md) and [O401](../bugs/O401-stale-reports-dropped-slowly.md) | 48 (1.5)† | | |
| With a first form of [O403](../bugs/O403-all-pools-taken-back-at-once.md) | | 12 (1.9)† | |
| With the first half of [O402](../bugs/O402-sound-pools-set-aside.md) | | | 45 (4.1)† |
| With all of it | 92 (2.3)† | 6 (1.7)†‡; 64 (2.9) | |
| **b86f5c42d** | **88** (2.6), 60 s; **99** (2.1) | **33** (2.0)‡, 60 s | **19** (2.9)‡, 60 s |

No run had a silent miss, and unasked power stayed under 0.9%. The third row left 7.8% of stray power, and the second 3.5% in small pools. Small pools were not run at three quarters.
Two drills that ran side by side filled the cores before their faults, and were stopped unscored.

## What starvation makes

- **Not elections.** Runs at half had no new term but for planned handovers, and the small pools 3 in 180 at most. Refusals for having stood still were 2% of the attempts or less.
- **Surveys.** Each had aged by the time that it was done, so verdicts, figures and plans each took their own, and units that seemed silent made each dearer. Verdicts and figures took 16% of the nodes' own threads, and the pools' reading of reports about 21%.
  A starved planner now shares one for up to 1.8 s, and its census too.
- **A backlog that cannot end.** A pool that is behind commands nothing, so its units keep their quick pace.
- **Triage's own churn**, in O402 and O403.

## The floor

With the deepest stage forced and the processor left nearly whole, the pools delivered 97% on one revision a target. **They still used 68% of the processor, or 61% without the compilers.** So shedding can cover three quarters, and cannot cover half.
Reports stayed at over half of their cost. By estimate, that is because each changed setpoint is acknowledged at once, and idle units get no command that could slow their pace.

At half, pools must therefore be set aside, and that frees little. The compilers of these young processes ask for 0.1 to 0.15 cores, of rations of 0.2 to 0.45, and take up what is freed. So the process stays stopped for most of each 100 ms.
A commit of 5,000 units then took over 2 s, presumably a period for each step between threads. With four or five of six pools set aside, the pools' threads had only a third of a node, and the compilers as much.

## What failed

| trial | result |
| --- | --- |
| Ticks of 1 s in place of shedding revisions and triage | No gain at half. The stages stay. For a large pool, the pause and the gap between surveys now lengthen its ticks before revisions go. |
| Each tick reads all reports that wait | One tick took 4.3 s, and targets waited behind it. |
| No compiler traps | The compilers' share fell by about a third, and delivery did not rise. [It costs a tenth for ever](cold-start.md). |
| No checkpoint for a starved pool | It saves about 2%. A successor then missed a target in `UnrelayedUnitsTest`, so it was undone. |
| Rounds with no target keep triage's count of bad ones | It failed `SharedProcessorTest`. So an operator whose targets are over about 4 s apart may never have pools set aside. |

**Wrong guesses.** Long ticks were expected to be the cure, but a large pool's cost is in its units and not its ticks. The strain was expected to be seen, and only acted on too late. It was not seen at all.

## What is left to try

- Hand leads only to a node that has shed nothing for a while. At half, a node that had led nothing looked at ease, was given four pools, and starved.
- Let a pool that is set aside skip its surveys, which are still most of its cost.
- Slow the pace of idle units, and move fewer units by larger steps while revisions are shed.
- Squeeze nodes that have run for ten minutes. Their compilers are nearly idle, which these recipes never are.

## Against 0.8.0, on a machine that ran nothing but such drills

Each cell is the share delivered in the fault, in three runs on 4 vCPU. The first two columns ran in turn, and so did the last two.

| | a9617d78c | e48efd315, before the changes of triage and strain | 0.8.0 | f079366a0 |
| --- | --- | --- | --- | --- |
| `overload` at three quarters | 75, 54, 74 | 66, 61, 85 | 80, 67, 55 | 92, 95, 81 |
| at half | 40, 20, 61 | 32, 25, 55 | 53, 55, 45 | 26, 33, 52 |
| `overload-small-pools` at three quarters | 78, 90, 39 | 96, 88, 49 | 57, 85, 88 | 71, 86, 81 |
| at half | 24, 25, 19 | 35, 30, 25 | 18, 29, 28 | 14, 19, 14 |

Only large pools at three quarters plainly gained. **Small pools at half lost about half of what they had at e48efd315.** The new triage is the likeliest cause, but no run took it out by itself.
False alarms in `overload` rose too: from 1 to 9% in 0.8.0, to 4 to 28%. 0.8.0 gave up to 25% unasked there, and the last column none.
