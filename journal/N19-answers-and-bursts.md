# N19: Late answers, `unknown` on a one-way cut, and bursts (partly open)

**Answers of over 3 s: fixed.** Waits for shards, a read of the log and the fence each had their own limit, or none. Now one timer from arrival answers `unknown` at 2.8 s, and the route gives up at 2.9 s. A held target still takes effect. Cost: with a fence of 3 s, or shards on the slowest links, the operator must ask again to hear `accepted`.

**`unknown` on a one-way cut: fixed.** A follower forwards only to a coordinator that has echoed its clock within 1.4 s and a round trip, and otherwise refuses.

Tests: `AnswersComeInTimeTest`, `AcceptingTargetsTest`.

**Commands that left 1.16 s after a cut: no fix is possible at the sender.** It was paused between its last check and the socket, and a pause can fall after any check. Such commands die at the unit, by the fence.

**Bursts: open.** Traced: a planner charges a unit's budget only for commands that it saw in time, so a successor that has just restarted or woken begins with a full one. `CommandBudgetTest` shows both. Emptying every budget when commands are missed would hold up the first target after a failover, or a coordinator with one slow commit. The planner needs the missed setpoints with their times.
