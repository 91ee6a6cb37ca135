# Every start asks all the other replicas

**Problem.** Raft assumes that a disk never forgets. Disks are replaced, restored from backups and damaged, and from the
inside an old disk looks like a normal restart. A replica that acknowledged an entry and forgot it can elect the one
replica that never had it, and an accepted target is gone. `RestartStories` has six such histories. Each loses an entry
or gives a term two leaders on the real code once one step of the rule is taken out.

## Options

The figures are from a randomised model written before the code, 200,000 runs with a minority of disks lost.

| option | result |
| --- | --- |
| Trust a disk that is not empty | cannot tell an old disk from a current one |
| Ask a majority | lost data in 9% of runs: the majority can be the forgetful replica and the one that lags |
| Catch up from the leader before voting | lost data in 1%: the leader may be a deposed one |
| Ask all, adopt the highest term, abstain in it, keep a floor | lost nothing, and never stalled |

We took the last. Spin confirms it for three replicas and three terms (3.6 million states), and finds a violation
without any one step.

**The cost** is real: with one of three nodes down, restarting another stops its pools until the first returns or a
person vouches for the disk. Losing an accepted target in silence is worse than a stop that names its cause. A dead member is
[now removed](dead-members.md), which leaves that cost only where two go down together.

**One gain** was not planned. Since an old disk is safe, a damaged one needs no logic of its own: recovery cuts the log at
the first bad checksum, which makes it an old disk. Whether a bad last record was torn or flipped then matters only for
the alarm, not for safety.

## What the first version got wrong

The rule as first written assumed a fixed set of voters. Simulation of the real code broke it four times.

| found by | what happened | fix |
| --- | --- | --- |
| a scripted test | A newcomer waited for an answer from the dead member that it was to replace. The seeds had missed it, because their dead always come back. | A leader that a majority has just confirmed can tell a replica that it has no vote, and so need not wait. |
| 11 of 60,000 seeds | A leader sent entries only to a learner and was then wiped. The learner's log set a floor that no voter could reach, and the learner could not stand. (The one seed that was read showed this; none failed after the fix.) | Only voters' logs set the floor. |
| a scripted test | The sole founder of a group that had grown came back empty, had nobody to ask, and founded the group again. | Founding also waits for the wanted nodes, and a node that was added later says so. |
| a scripted test | A group had moved off all its founders. When they were wanted back they asked only each other, and the leader never heard of them. | The leader calls on wanted nodes. |

Two more were seen by reasoning, before any run:

- Asking the members of the newest roster in any log is not safe. A deposed leader may hold an uncommitted removal of
  the very node that replaced it. So answers carry the newest committed roster as well, and a replica notes on its disk
  when a roster commits. Otherwise a restart of all would wait for a member that had been removed.
- An answer may name an entry that its sender then loses, unsynced. Nobody would ever reach that floor. So a replica
  keeps asking while it is behind, and any later full round may lower the floor, just as a second restart would.

## A sole founder

It has nobody to ask. [What it does instead](what-the-log-assumes.md#a-sole-founder-with-an-empty-disk).
