# One node dead, and a second restarts

## The problem

The [restart rule](restart-rule.md) waits for every member. With one of three dead, a second's restart stopped every pool until a person
vouched, though two good disks were up, and systemd restarts a crashed node straight into that state. A drill with one node dead for 80 s and
another restarting delivered 44%.

## First, a lost entry

The way out is to change the roster often, so its known weak spot came first. MicroRaft 0.9 counts a learner's acknowledgements from the moment
that its promotion is **appended** (`findQuorumMatchIndex` reads the effective roster). The restart rule takes no floor from a learner. So with
two voters: the leader and the learner hold an entry, the leader appends the promotion and commits the entry on those two, and then its disk turns
old. The other voter never had the entry, and the learner never heard that it votes. `RestartStories.learnerIsPromoted` lost the entry on the
code of 0.3.0 at the first try. Its seeds had never met this, since they never had two voters.

| option | |
| --- | --- |
| Let learners' logs set the floor | Tried [before](restart-rule.md): a learner cannot stand, so a floor that only it reaches stops the group. |
| Promote only when all before is committed | Right, and one line. But on slow links the log is never drained, so the promotion would starve. Not built. |
| **Count the new voter only once it holds its promotion** | Its own answer then names it a voter, so its log sets the floor. |

`rig/models/roster.pml` holds in 9.7 million states, and loses an entry without this rule. It also gives a term two leaders if a start does not wait for
learners. With a fifth entry the search did not fit into 6 GB (47 million states, no violation in those).

## The choice

| option | |
| --- | --- |
| Trust a disk after a clean stop | A crash is the case that matters, and a backup of a cleanly stopped node looks the same. |
| Take the dead one's vote, and give it back in one step | It may come back empty, and would vote at once. |
| **Remove it, and add it again as a learner** | It is the path that every move takes already, so a node of 0.3.0 follows it too. |

**When.** Until the replica votes again, losing either of the others stops the group. After a refused connection that costs almost nothing: the
process must start again, and would need both of them to answer anyway. A member that is only silent may be paused or cut off, and a pause of
one with the loss of another is survived as long as it stays. So: 0.4 s of refusals, or 30 s of silence. The price is that a machine
which loses power, with a second restart inside 30 s, still needs the first back or a person.

**How many.** Only an odd number of voters is reduced. Two of two and three of four are still majorities of the whole group. Three of five
would commit on two disks, and two old disks are a minority that the promises allow. So five replicas with two dead still wait at a third's restart.
Vacant seats that count toward the quorum would mend that, but 0.3.0 would ignore them.

The drill now delivers 98.5% at 6,000 units (1ed6040, one run on a shared machine). The misses are the seconds in which two of three are down.

## What the tests found

| found by | what happened | now |
| --- | --- | --- |
| 1 of 200 seeds | A damaged replica does not vote until it has caught up. With two voters nobody could be elected to let it. | It votes when exactly half are damaged, since the other half has every entry. Letting it vote whenever a minority is damaged also passed 5,000 seeds, but changed more than was needed. |
| a test of restores | A starting replica asked only those who had not answered, so it never learned that the one it waited for had left. | It asks all who run. |
| asking what the runbook would say | With one removed and then a voter lost for good, nothing could ever be elected, and `vouch` did not help: two good replicas, and a restore. | On that word a stand-in answers for the lost voter until the other is promoted. Doing it unasked looked safe, with the returned replica as the arbiter. It is not: the two could then commit without the third, whose roster a restart on an old disk would believe. |
| reading the rolling restart | A node said that it was ready while still a learner, and the next one would have been stopped. | It has not caught up until it votes. |

## A node that stays dead

The catalog's leader moves its replicas after three minutes without a poll. One minute would catch reboots, and a copy of a long record costs
hours of disk and network. Five was the aim for being whole again. The node's state does not change, so nothing must be undone if it returns.

A replica is never copied into a [site](../../docs/operating/membership.md#sites) that has its share. The other way would make a group proof against
one more node while a site is down, but would start a third of all replicas copying onto the nodes that have just taken over the load, and then back.

## A restore after a replacement

Empty nodes wait for all founders, and one of those had been replaced.

| option | |
| --- | --- |
| Tell people to rewrite the configs | On the worst day, and the error did not say so. |
| Keep the node list in the backup, and make those the founders | Founders must be the same on every replica for ever. A node that later lost its disk would read the old ones from its config. |
| Found with a majority by itself | Two empty disks and one slow node look the same, and that node has the data. |
| **`restore` gives the word, and one founder founds alone** | The founders stay. The first entry is a roster of one, and the rest join as in any move. |

It needs one founder that runs, because the configs of later nodes name only founders.
