# P210: A successor gave out load that was still in force

**Showed.** At full size, three of 1,000 pools passed a falling target by 5 to 11% of the sold power, 1.3 s after a successor's first plan. The setpoints' sum hardly changed.
Their former leaders had shed revisions, so units reported every 4 s.

**The wrong guess** was that load had moved from slow units to quick ones. The sum was only the sum of what the successor knew of.

**How it was found.** The lab has no processor time, so each thing that a slow node lacks was taken from its successors in turn. These are 24 runs of 300 real units, with three failovers from a starved leader.

| the successor | runs over 3% unasked | worst, % |
| --- | --- | --- |
| As it is | 0 | 0.1 |
| Reads one report of each unit | 0 | 0 |
| That, with no checkpoint and no known kinds | 0 | 0 |
| Learned of every revision too late to send it | 6 | 5.2 |
| That, and reads one report | 5 | 7.3 |
| Restarted 0.1 to 1.5 s before its leader was lost | 4 | 10.6 |
| The same, with no node starved | 2 | 6.0 |

The run's own logs were not at hand, so which of the two causes it had is not known. The first fits starved nodes better.

**Two causes.**

1. A follower told its planner only of revisions that it could still have sent itself. The leader had sent the others in time. Without their renewals, a successor took standing loads for ended.
2. A restarted successor took each unit that it had neither heard nor seen commanded for idle. With reports every 4 s that was half of a pool, and gave up to 31% unasked.

**The fixes.**

1. A revision that its own author has committed counts as sent when it was proposed (`CommitEffects`). Proofs still take it as missed. The fourth row then has no unasked power, and delivers 97.1% for 92.0.
2. The log has the sum of the setpoints. What the known units do not explain of it is held on the unheard ones, until they are heard (`InheritedLoad`). The sixth row then gives 1.4% at worst.
   It errs low, since holds that have ended look unexplained too: that row delivers 88% for 93.

| tried | result |
| --- | --- |
| The sum of the newest revision, whatever it is | An outdated target's is 0, and comes just before a successor's first plan. One run still gave 4.1%. |
| An even share of each unheard nameplate | Delivers 2 points more, but the units that are heard last may carry more than their share. |
| Waiting until all are heard | Not built. Every hold would end meanwhile. |

With 100 units that all report every 4 s, 2 runs of 60 still gave up to 4.3%: half of the pool was unheard, and the substitutes for its holds came too soon.
With [the bound on a move's worst case](../decisions/worst-case-of-a-move.md) the worst of them is 2.9%. That bound alone leaves 34%, since it cannot see load that the planner does not know of.

**The first fix brought a fault that only a drill showed.** A restarted node presumes every unit's budget spent, and then added each command that it caught up on to that debt.
As a successor it sent its quickest units nothing for 10 s, and a pool of 800 delivered 74%. The lab restarts from a snapshot, so it has no such entries. A unit's debt now never passes one burst (`CommandDebtTest`).

**Tests.** `UnseenLoadTest`, and `QuickFailoverTest.aSuccessorThatWasBehindKnowsWhenTheRevisionsThatItMissedWereSent`.
