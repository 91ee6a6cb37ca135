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

## Not shown: that it finds the testers' bugs

The aim was ten. Five fixes were undone, and none of those bugs was found:

| undone | seeds | result |
| --- | --- | --- |
| P85 | 1000000000 to 1000000023 | All pass. |
| M23, N36, N60 | 0 to 23, each | All pass. |
| L20 | 3000000000 to 3000000003 | The last gives an alarm two ids, which is not that bug. The search stopped there. |

That is far too few seeds, as bugs that seeds did find showed in one of 70 to 2,700. With all of L22's change undone, seeds 1, 2 and 3 say `short` of a first target that is then held, which is not how L22 showed.
