# I70: A held setpoint ran out after the period was cut

Found by: a tester of the connectors.

**Showed.** After `period_ms` went from 60 s to 4 s, a connected master's next setpoint ran out with `operator_silent`.

**Cause.** The station slept until a time that it had worked out by the old period.

**Fix.** It never sleeps for longer than the present one.

Two of that tester's leads are of the same part:

- Under an order, a negative confirmation took a whole period, since the station retried the refusal. It is now final.
- A retry of an accepted target got 422 once `sold_kw` had been cut, since absurdity was checked first. It now gets its epoch.

**Tests.** `HoldTest.aHoldGoesByThePeriodOfNow` and `aSetpointThatAnOrderOverridesIsOfferedOnce`, and `AcceptingTargetsTest.soDoesOneThatHasBecomeAbsurdSince`.
