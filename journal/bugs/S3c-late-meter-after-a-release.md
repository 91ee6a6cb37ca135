# S3c: What a late meter showed after a release was never paid

Found by: a tester of the connectors.

**Showed.** Behind `tidewell sunspec`, with a `W` that is 2 or 3 s late, 15 to 88% of the energy of short loads was reported as zero and not paid. The planner took the unit for weak, and sent it twice the target.

**Cause.** Since [S3](S3-own-control.md), delivery may only fade once `WSetEna` reads 0. That register is of now, and the reading of some seconds before.

**Fix.** `Lateness` learns how long a load from rest takes to show by half. For so long after the unit last followed, a reading counts as far as a recent setpoint explains it. Until the first such load that time is `--settle-ms`.
An inverter that has dropped its setpoint by itself gets no such time.

**Tests.** `TrueDeliveryTest.whatALateMeterShowsAfterAReleaseIsDelivery`, and `butNotAHouseThatChangesAfterASmallLoad`.

**Rejected.** Always allowing `--settle-ms`. Behind a prompt meter, the house would pass for the setpoint for 5 s after each release.

**Cost.** A house that changes within that time, in the direction of the load, can count as delivery for the rest of `--settle-ms`. That is [S5](S5-house-and-sun.md).
