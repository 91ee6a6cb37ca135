# Nothing that a leader planned outlives its term

A node that led for a second time used what it had planned the first time: [a lost target](../bugs/N35-verdict-of-a-lost-target.md), and [old shares](../bugs/N36-shares-of-an-earlier-term.md).

| option | |
| --- | --- |
| Aim the planner only after the commit | A target and its setpoints go into one entry, so the plan must come first. |
| Drop the whole planner when a term ends | A leader keeps no reports, so one that is elected again within 12 s would know nothing of its units. |
| Tell the planner whether an aim is a new target | That mends the verdict, but only if the epoch is aimed at again. An overtaken target is not, and the lost aim would stay in the corridor. |
| Take the last shares from committed revisions | A first term has never needed them: the shards' own news bound its first plan. |
| **Withdraw what is not committed, and make a leader's state anew** | Chosen. A second term then begins like a first. |

An entry that is committed after its term has ended is followed like any other leader's.

What stays: all that the planner has learned of the units, the shards' news and weights, the committed aims with what was seen of them, and since when power has been off. The last can only bring an alarm forward, by 1.5 s.

**A wrong guess.** The first test let the returning node lead for some seconds before the target came, and passed without the fix. Its first revision of the standing target had swept the lost aim away. The target must come during the fence's wait.
