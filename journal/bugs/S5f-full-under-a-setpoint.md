# S5f: A battery that got full under a setpoint kept its baseline

Found by: a tester of the connectors.

**Showed.** Its own control charged with 2 kW. Once it was full, a setpoint of 2 kW asked it to stand still, and that was reported as 2 kW. Up to 27 of 30 targets were falsely `met`, and 50 Wh were paid for 5.

**Cause.** Only time, the sun and a dropped setpoint made a baseline stale.

**Fix.** It is taken anew too once the battery has for 1.2 s been unable to give it: by a charge of 0 or 100%, by its stated limits, or since it does a quarter and 300 W less than both the baseline and every recent setpoint.
Charge and limits count only if the baseline was within them when it was taken.

**Tests.** `TrueDeliveryTest.aBatteryThatRunsEmptyUnderASetpointLosesItsBaseline`, and `oneThatShowsItselfFullAndChargesOnKeepsIt`.

**Left.** Under its own control the battery would have been full sooner. No register shows that, nor a reserve that it reaches while it is asked for almost nothing. Both are [S5](S5-house-and-sun.md).

**Cost.** A unit that stalls under a setpoint in its baseline's direction is withdrawn for `--settle-ms` and 2 s.
