# L62: A takeover of many large logs outlasts the fence's wait (open)

Found by: the drill `large-fleet` (K16).

**Showed.** Warm nodes that took over a lost site needed 3 s for their largest logs. A failover should take a second or two.

**Cause.** [Only a leader runs a planner](../decisions/leader-only.md). A successor makes its own, at [17 µs a unit](../decisions/full-size.md#a-takeover-is-cold-twice), and holds targets meanwhile.

| way out | why not |
| --- | --- |
| Replay fewer reports | Tried before: two for each unit in place of three cost 2.7 points of `met`. The 7 µs that are not reports remain, so it only moves the limit. |
| Accept the target with no plan | Not built. No battery would move sooner, and the operator would hear `accepted` for a target that is lost all the same. |
| Plan from a part of the replay | Not built. Units whose commands are not yet replayed would count as idle, and be loaded twice. |
| Every replica estimates | It is what was given up for a fifth of all CPU. |

**The bound that holds.** The target is answered within 3 s, nothing is commanded before the planner is whole, and the next target is taken: `OnlyTheLeaderEstimatesTest.oneThatNeedsOverThreeSeconds...`. The test after it is expected to fail.
