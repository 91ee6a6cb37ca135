# N10m: Doubts of a few kW silenced the `short` for a cut to the award

Found by: a tester of the core.

**Showed.** With `limit_to_award`, a standing target lacked 358 kW. For up to 39 s the operator heard only `unconfirmed`, of 2 to 4 kW.

**Cause.** The fix of [N10c](N10c-awards.md) tells a doubt about the followed part a second before each deadline. That counted as the deadline's warning, so the last call, which alone told the cut, never came.

**Fix.** After such a doubt, the cut is told a second before a deadline has passed since the last `short`. Where the cut is itself only `unconfirmed`, the two would share a key, so one notice has both.

**Test.** `StandingCutTest`.

**Tried.** Telling the cut with every doubt. That repeated what each target's verdict had just said, and its log entries shifted a run into a rare overshoot ([P4c](P4c-short-of-the-award.md)).

**Cost.** While such doubts last, the `short` comes every 3 s and not every 3.4 s.
