# P60: A limit of zero that is loaded late is passed

Found by: [the audit](X6-seen-and-not-traced.md), which saw up to 124 W.

**Cause.** It was put down to inverters that rest before they turn. In the test it is plain lag. Areas with 35 to 96 kW are stopped 5 s before the limit. They give up to 4 kW as it begins, 800 W a deadline later, and reach the checker's 10 W after 15 s.
Nearly all of that is one home in each area, which settles with a time constant of 2.5 to 3 s.

**No dispatcher can keep the promise for every supported fleet.** Take an area with one home, whose battery would charge at 500 W by itself, and whose inverter rests for 20 s before it turns.

1. Until the limit is loaded, nothing tells of it. So the home may be discharging for a target.
2. Its delivery is its power less that baseline. While its power is zero or more, it delivers 500 W or more.
3. Its power can be under zero only after 20 s at zero, whatever it is told.

So a limit that is loaded 5 s ahead is passed by 500 W for 15 s at least. Only never turning such a home would avoid that, and no limit can be foreseen.

**What that does not show.** In an area of many units, a load against the tail could end the excess sooner. It is not used, for two reasons.

- The limit is zero both ways. That load is asked-for power, and passes the limit by itself if the tail is smaller than forecast, or its unit trips.
- It would have to match the tail to 10 W. Those homes' meters are seconds late, and the noise of one is more than that.

**The bound that holds.** Within a second of the loading every unit of the area has a setpoint of zero, and keeps it. What is left is the hardware's own way back.

**Rule.** What was wrong was the confirmation. A row that lowers an area's limit within the next 60 s is loaded and acted on, but confirmed only from then: `holds_from`, a warning, and exit code 1.
The 60 s cover the wait for the pools (6 s), a silent unit's hold (13 s) and the longest rest that an inverter may take (30 s), with its fall. An enrolled `revert_ms` and `command_delay_ms` add to them.
It holds for every level, since a silent unit passes any. A repeat counts from the area's last change, so sending it again after a 503 confirms no more.

**Cost.** None in delivery. A script that loads a limit for now gets 1 where it got 0. So does one that repeats a standing limit within a minute of another change of that area.
At first the catalog did not see a time that only an agent states, and confirmed such an area's limit too early. Each replica now tells it the longest in its log, and a limit is answered with 503 while a log is unheard.
That is one number for each log, so it also delays the pool's other areas. A number for each area would be exact, but would put thousands of them into every poll.

**Tests.** `LateLimitsTest`, and `UnreadUnitsTest` for the stated times. In `GridLimitsTest`, `soIsOneThatIsLoadedOnlySecondsAheadFromWhenItIsConfirmed` judges as long a time as before, from then on, and `itsUnitsAreAllStoppedAtOnceAndStayStopped` has the bound.
`InverterLimitsTest.noSetpointsBringAUnitThatMustRestBackToItsBaselineSooner` has the argument's home, under 200 sequences of setpoints.
