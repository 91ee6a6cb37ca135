# M10c: A change of the keep, dated by a wrong clock, cut requests that it never touched

This page tells how it stood in 0.5.0. What it leaves open was closed by [a later rule](../decisions/the-pool-dates-a-change.md).

Found by: a developer who tried to break fixes that others had made.

**Showed.** A target was followed for 100 s. A later cut of `keep_target_ms`, dated by a node whose clock was behind, left 20 s of it in `requested_*`. A clock that was ahead did the same to later targets.

**Cause.** [M10b](M10b-run-out-with-no-revision.md) chose the changes that bear on a target by their times alone. Whichever node takes a change dates it.

**Fix.** The log's order chooses them: those that the next request's settings have, and the target's last revision had not. None counts from before that revision.

**Tests.** `SettingsOfTheirTimeTest.aCutThatThePoolNeverActedOnEndsNoRequest` and `aTargetIsRequestedAtLeastUntilItWasLastFollowed`.

**Left.** A wrong clock still misdates a change between a target's last revision and the next request. Of more than 16 changes there, the last 16 count.

**Audit 8443** had `requested_down_kwh` 4% high, and the statement was right. The keep was cut and raised within 40 ms, and the pool never acted on the cut: it gave no `operator_silent`,
and followed all of its 410 kW for 3.8 s more, until the next target. That is the whole difference of 0.43 kWh. The audit takes a cut to act as it is confirmed. The first case of the first test is this one.

**Cost.** Only the last 16 changes of the keep between two requests count.
