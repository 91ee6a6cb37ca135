# L62: A takeover of many large logs outlasts the fence's wait (partly open)

Found by: the drill `large-fleet` (K16). The fix below was [later replaced](../decisions/quick-takeovers.md).

**Showed.** Warm nodes that took over a lost site needed 3 s for their largest logs. A failover should take a second or two.

**Cause.** [Only a leader ran a planner](../decisions/leader-only.md). A successor made its own, at [17 µs a unit](../decisions/full-size.md#a-takeover-is-cold-twice), and held targets meanwhile.

**Fix.** On a node with over 50,000 units, each follower makes its planner in advance and keeps it up to date (`Standbys`). A takeover then replays nothing. We had refused that for its cost, and a reader rejected the reason.

**Cost.** Such a node estimates every unit that it holds. When followers last did, on half of the reports, that took a fifth of all CPU, so expect more. By the same page's figures a follower needs about 6 KB a unit in place of 3.6. Neither was measured again, and the drill, which needs most of a machine, was not run.

**Checked** with the threshold at 0, so that every follower stood by. 150 seeds of whole nodes passed, and so did the gate's four families of failovers. In those, `met` rose from 81.7 to 84.4%, overshoot from 0.4 to 1.2%, and one miss in 40 runs had no alarm, where none had.

**What stays open.** A node gives these planners up when it sheds work, since they would cost it targets at all times, to save one at a failover. A node that has just started makes them at 10,000 units a second. Without one, a takeover is as slow as before.

| other ways out | why not |
| --- | --- |
| Replay fewer reports | Tried before: two for each unit in place of three cost 2.7 points of `met`. The 7 µs that are not reports remain, so it only moves the limit. |
| Accept the target with no plan | Not built. No battery would move sooner, and the operator would hear `accepted` for a target that is lost all the same. |
| Plan from a part of the replay | Not built. Units whose commands are not yet replayed would count as idle, and be loaded twice. |

**Test.** `OnlyTheLeaderEstimatesTest.oneThatWouldNeedOverThreeSeconds...`. `andItTakesTheTargetThatCameFirstToo`, with a successor that is four times slower still, is expected to fail.
