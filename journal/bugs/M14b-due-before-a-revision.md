# M14b: A target that came late was requested only from its predecessor's last change

Found by: the audit, seed 8513.

**Showed.** `requested_up_kwh` was 1.1% high. A target of five times the sold power was counted for 184 ms after the next was due, which is all of that error.

**Cause.** New settings, and each epoch that carries a target on, begin a new request for the same target. `Requests` let the next target end only the last of those, and no earlier than it began.
Here the next target was 0.3 s on its way, and a split changed the settings meanwhile. Under a moving schedule it could happen to any target.

**Fix.** A new target ends all requests of the one before it. Seed 8513, stated again, is within the audit's limit.

**Test.** `SettingsOfTheirTimeTest.aTargetThatComesLateCountsFromWhenItWasDue`.

**Cost.** Issued days can get a correction.
