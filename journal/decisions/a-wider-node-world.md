# The node world gets small bounds and days that pass

Testers found bugs where a queue was full, a day had ended or a client never paused. The node world, with 26 units and three minutes, reached none of these.

`CrampedNodesTest` has seeds of its own, so the other kinds keep their mix of faults.

| what | how | why not otherwise |
| --- | --- | --- |
| Bounds of 2 to 8 | Fifteen classes are compiled again with a small constant. | A setting would be a switch in the product for a test's sake. Bounds that a promise states, such as the last 2,048 targets, stay. |
| Days pass | All nodes lose power, the units come to rest, and time skips up to 40 days, to 40 s before a midnight. | A day of ticks takes 40 minutes of CPU. So no node runs through a whole day, and retention never acts. |
| A client that never pauses | A script changes a label 0.1 s after each answer. | |
| A node that leads twice | One node is cut off three times in a row. | Whether it led each time is not counted. |
| A wrong clock at a start | A node restarts with a stepped clock, cut off from its peers. | |

One-way cuts were there already.

## It finds few of the testers' bugs

The aim was ten. Five fixes were undone, and none of those bugs was found:

| undone | seeds | result |
| --- | --- | --- |
| P85 | 1000000000 to 1000000023 | All pass. |
| M23, N36, N60 | 0 to 23, each | All pass. |
| L20 | 3000000000 to 3000000003 | The last gives an alarm two ids, which is not that bug. The search stopped there. |

That is far too few seeds, as bugs that seeds did find showed in one of 70 to 2,700. With all of L22's change undone, seeds 1, 2 and 3 say `short` of a first target that is then held, which is not how L22 showed.

A second search undid 31 fixes at once, so that each seed tried them all: those of L20, L25, L26, L30, L34, L50, L65, I73, M23, M38, M49, N35, N36, N63, N65, N66, P26, P85, P90, R34, X21, X22 and nine more.
Of 536 seeds of all kinds, 10 failed. Each of those passes with the fixes. They were then replayed with the likeliest one undone alone:

| undone | seeds | result |
| --- | --- | --- |
| L20 | 3000000055, without the small bounds | **Found.** A node with a wrong clock takes a schedule's row for past. Seed 3000000020 showed the same with all undone. |
| N65 | 2000003005 | **Found.** A `short` has bounds that miss the true lack. Three more seeds showed that with all undone, and pass with this one alone. |
| I73 | 3000000003, 3000000033, and 2089 in markets | They gave one alarm two ids with all undone, and pass with this one alone. They do not count. |
| P85, I73 | 1000000000 to 1000000099, each | All pass. |

One more seed had wrong bounds under a grid limit, and was not traced. **So two were found, where the aim was ten.**
A seed takes 5 to 10 s of CPU, and most of these bugs showed once in hundreds or thousands. The world finds new bugs at about that rate, but CI's seeds do not guard a fix. Its scripted test does.
