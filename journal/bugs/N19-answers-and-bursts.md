# N19: Late answers, `unknown` on a one-way cut, and bursts

Found by: the outside review of 0.4.0.

**Answers of over 3 s: fixed.** Waits for shards, a read of the log and the fence each had their own limit, or none. Now one timer from arrival answers `unknown` at 2.8 s, and the route gives up at 2.9 s. A held target still takes effect. Cost: with a fence of 3 s, or shards on the slowest links, the operator must ask again to hear `accepted`.

**`unknown` on a one-way cut: fixed.** A follower forwards only to a coordinator that has echoed its clock within 1.4 s and a round trip, and otherwise refuses.

Tests: `AnswersComeInTimeTest`, `AcceptingTargetsTest`.

**Commands that left 1.16 s after a cut: no fix is possible at the sender.** It was paused between its last check and the socket, and a pause can fall after any check. Such commands die at the unit, by the fence.

**Bursts: fixed.** A planner charged a unit's budget only for commands that it saw in time, so a successor that had just restarted or woken began with a full one. So did a unit that was tracked afresh.
Missed commands are now charged at the latest time that they can have been proposed, a snapshot empties every budget as of its last revision, and a unit keeps its budget when it is tracked afresh. Test: `CommandBudgetTest`.
Cost: a successor that has just caught up moves no unit until 1.4 s after that, which its fence wait mostly covers.
