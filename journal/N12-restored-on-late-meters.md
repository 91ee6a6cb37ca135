# N12: `restored` comes late, or never, on late meters

This is the planner's part.

**Showed.** Sixty real units kept to one standing target for 100 s, and got 29 warnings and no `restored`.

**Cause.** So small a pool's margins are too wide for its newest seconds, so each repeat was a new alarm, and no proof was ever newer than the last alarm.

**Fix.** Such a doubt only awaits meters while the forecast is in the corridor, silent units hold under a band, and readings keep proving older seconds. `restored` then follows.

**Test.** `RestoredTest`.

**Still open.** On the real fleet `restored` comes 13 to 37 s after power is back, against an aim of 12 s. Before it was 5 to 23 s, and in 5 of 20 runs never. On the ideal fleet it is 1 to 7 s.
The readings of a large move stay in doubt for about 8 s, and the slowest meters bring the next ones 7 s later. `StaysUsefulTest.soIsARealOne` is expected to fail.

A `deadline_ms` of 2,000 leaves a standing target no proof in time even on prompt meters, since a proof spans a second and its readings are half a second old. `ShortestDeadlineTest` is expected to fail too.
