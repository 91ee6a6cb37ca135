# X28: The last word on a marked notice takes three times as long as it did

Found by: a tester of the known issues, and the audit's check `last-word`.

**Showed.** In three runs of the audit, 117 of 348 targets that awaited meters had no last word 9 s after their deadline. That is what 0.5.0 promised. The manual has said 30 s from the due time since 0.6.0, and that is kept.

**Cause.** [One judge](../decisions/one-judge.md) keeps a target open for 30 s, so that late readings can still prove it. No fix was tried. Closing it sooner would turn those `met` into `unproved`.

**Test.** It is late and true, so it is [a figure](../../docs/figures.md#alarms): `LateVerdictTest.theLastWordComesWithinTwentySevenSecondsOfTheDeadline`.
