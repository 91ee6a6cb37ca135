# Under overload, some pools are served in full

Shared among all pools, too little processor brings each target most of its way, and none to its units ([P33](../bugs/P33-targets-have-no-priority.md)).

| option | verdict |
| --- | --- |
| Targets go first in each pool's queue | Not built. They wait for threads that all pools share, and behind each other. Planned on reports that nobody has read, they also give wrong power. |
| Each node chooses among all its replicas | A follower that left reports unread would hide units from a coordinator that has room. |
| **The coordinator chooses, by an order that all nodes share** | Chosen. Its summaries tell the followers, which then refuse at the door too. |
| Serve the largest pools first | At first rejected for names, since a change of `sold_kw` would shuffle the subset. [Now chosen](when-a-replica-works.md#overload), after a stated priority. |

`Triage` counts what became of the targets of the pools that are served. It cuts when a starved node has lost over a third of them in two rounds running, and adds pools while none is slow.
The lateness of ticks alone would not do: large pools at half their processor tick late, and still deliver most targets.

A pool that is set aside is treated as one whose reports were missed. Its units count as silent, no `short` is said of them, and its open targets end as `unproved`.

With 60 real pools and 0.21 cores for each node, 28% of the asked power came, where 13% did without it. Fewer targets were accepted, 21% for 29%, but they were followed. That is one run each, on a busy machine.
The first 12 s of an overload still bring almost nothing. Since [P90](../bugs/P90-served-pools-waited-in-line.md), the pools that are served also go first on the threads.

## What went wrong on the way

- The first version halved the subset in each round, and counted late commits as taken. The old backlog then cut it to three pools of 60.
- Each retry of a refused target woke its pool's thread. Only the first does now.
- Losses come in one burst for each period, so a short round could see none, and forgot the bad round before it.
- A tester of the fix found that a stopped pool's refusals counted as losses, and set a sound pool aside. They no longer do, and no loss counts while the node is prompt.
- The same tester found that a pool which was set aside took no change. The log must end a target before it takes a setting, and a starved pool made no revision at all. It now makes that one, with no command.
- With whole replicas, the cuts stopped while every second target was still answered `unknown`. Once it has begun, a node now goes on cutting while any takes over a period.
- It was thought that setting pools aside frees nearly all of their cost. It frees about a third: the compiler, the drill's 13 retries of each refused target, and the pools' own ticks go on.
  So 150 pools at half their processor serve about one in ten, and not one in two. Cheaper refusals would raise that.

## Room is weight, and not a count

A node used to serve its first N pools, and at least one. In `overload` that one was the largest, which another node led. So a node with 69,000 units of its own set them all aside, stood idle, took them all back and collapsed again.
Room now counts in units, five times for a log that the node leads, and a pool that does not fit is passed over.
The five is from the third of the full size, where a node that led a half of its logs in place of a third needed 1.3 times the processor.

Taking all pools back after one round at ease, in place of two, was tried and undone. Just after a cut a round can pass with no commit, and `SharedProcessorTest` then lost every sixth target.

## Half the processor is still too little

Each row is one run on four cores of a busy machine, in the fault's 60 s. The nodes' rations differ from run to run, since each is half of what its node had just used.

| `overload` | accepted, % | delivered, % |
| --- | --- | --- |
| 32abf83a | 52 | 31 |
| Revisions shed only at 700 ms | 33 | 7 |
| Shed at 200 ms, and no triage at all | 47 | 12 |
| Shed once targets are late too, room by weight, and handovers | 57 | 32 |

`overload-small-pools` delivered 17% with the last, but its cores were full before the fault began. The aims of 90% and 50% are missed.

Triage is thus not what fails. With none, the compilers took 18 to 31% of each ration, and the node that led nothing could not even follow on its 0.18 cores.
Once units seem silent the planner grows dearer, not cheaper: on the largest leader, verdicts, figures and first plans took 41% of the time, and reading reports 12%. A plan then takes over a second.
The 89% of 0c297662 came from followers' planners, which were 40% of the need and cost nothing to shed. Nothing so free is left. The next step is to let verdicts and figures on a starved node use the plan's survey.

Pools that were set aside are refused for about 10 s after the overload ends: 4 s at ease, 2.5 s of listening, and the wait for a target. Their [rosters no longer wait](../bugs/P230-a-dead-vote-in-a-pool-set-aside.md).

The audit found that sound units were [recorded as silent](../bugs/M201-silent-in-a-pool-that-was-set-aside.md) while their pool was set aside. That minute now has no row, as after a change of leader.

## Priority across nodes

The audit twice saw a node refuse the only pool with a priority, for 22 and 48 s, while another node served a pool with none. There were two causes. A pool that was too large for the room was passed over for any smaller one, and only its own coordinator's room counted.

| option | verdict |
| --- | --- |
| Every node sets its lower pools aside while any node refuses a higher one | Not built. It frees a fifth of their cost on the node that lacks room, and stops them on nodes that have it. |
| Pools of a node's highest priority are never set aside | Not built. If all pools have the same priority, none would be served. |
| **No pool is passed over for one of lower priority, and the lightest of the highest priority always has room** | Chosen. Without priorities nothing changes. |
| **A follower that would serve the pool says so in its summary, and is handed it** | Chosen, for pools with a priority. It judges by its own room, so the pool does not come back. |

Both are held by `PoolTriageTest`. A pool with a priority can still be refused while a node that holds none of its replicas serves a lower one.
