# The cost of each stage

## The problem

The data path is rebuilt stage by stage, and each stage must show its own gain. A drill gave only the nodes' whole CPU, which moves by a tenth from run to run.
A stage that takes a twentieth cannot be seen in that.

## Options

| option | what it sees | why, or why not |
| --- | --- | --- |
| Timers in the product | What has a timer | Two clock readings cost as much as a cheap stage, and they miss the kernel, the compiler and collections. |
| The JDK's flight recorder | Java frames | It does not sample the compiler's or the collector's threads. |
| async-profiler in a real drill | Everything, with the kernel's time under the call that caused it | Chosen, as `drill --profile`. |

Samples give only shares. Their sum once fell a quarter short of the processes' own CPU time, so the shares are scaled to that.
`stages.csv` in `rig/drill` says which frames belong to which stage.

## With one planner for each log

400,000 real units by the recipe in [the figures](../../docs/figures.md#speed-and-cost), alternately on 32 cores. The second column has [only the leader](leader-only.md) estimating,
the [short way](one-row.md), the [running survey](running-survey.md) and the [rehearsal](rehearsal.md) together. Those pages have what is known of each alone.

| | 5d42f7e7 | 51f45b13 |
| --- | --- | --- |
| thousand units for each core | 51.0, 57.1, 52.3 | 86.6, 85.4, 92.8 |
| ns a unit-second, from 30 s on | 20,800, 17,800, 20,000 | 13,100, 13,300, 12,200 |
| of which the estimator | 6,400, 5,500, 6,000 | 2,300, 2,300, 2,200 |
| and survey and split | 3,900, 4,000, 4,600 | 2,500, 2,600, 2,300 |
| delivered, % | 95.0, 99.8, 99.8 | 100, 100, 100 |
| CPU-seconds of the whole machine, from start to score | 1,812, 1,573, 1,634 | 1,718, 1,622, 1,457 |
| seconds that its CPUs waited for the host | 637, 58, 102 | 179, 59, 2 |

The older code met the busier host, and had reached 60.7 on a quiet one. In so short a drill the whole machine saved nothing, probably since the rehearsal costs what the 80 s gain.
An earlier comparison printed only the ends of its profiles, and gave no total. In it 5d42f7e7 exited with 1 once, on a host that was far too busy.

Everything outside the planner now takes about 7,500 ns, which is itself nearly twice the aim. So no work on the planner alone reaches 250,000 units a core.

`rig/chores` times enrolment, status, export, statements, backup and restore on a drill's data. It has run only once, at 60,000 units on busy cores, where statements were the slowest at 31 s.
Enrolling 1,500,000 units took 19 s there, but the pool of 500,000 had not taken all of its own about 80 s later: each tick compared the whole roster. It is now compared once. That gain was not timed.
