# P6: `covered` and the power in time offer power that is not there

**Open.** A pool that has been asked for zero since its nodes started offers 14% more in time than the real fleet gives, and all of its power if its units are asleep.

**Cause.** `Census` trusts the first guess of a kind, which is quick and never sleeps, and leaves out the command gap.

**Not built.** Counting only what a kind has shown needs small loads that show it, set against each other while the pool is idle. Without them every idle pool would stay `uncovered` for good.

**Test.** `InTimePowerTest`, expected to fail.
