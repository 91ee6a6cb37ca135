# S111: The agents assumed a timer

Found by: reading the agents while mending [N110](N110-a-setpoint-outlived-its-agent.md).

**Showed.** The SunSpec agent said that its inverter ends each setpoint, as soon as model 704 kept a number in `WSetRvrtTms`. One make is reported to count that down and never release. The Java library and the example said nothing, which promised as much.

**Rule.** An agent states `never` until it knows better. The SunSpec agent tries the timer as it starts, and then states 12.5 s: it keeps the timer at 10 s on some inverters, and those may count in whole seconds.

**Cost.** It joins 4 to 12 s later, and a silent site is covered 12.5 s later. Stating 2.5 s while the timer follows the hold would be untrue of an agent that dies between its two writes.

**Tests.** `SetpointEndsTest.aTimerIsStatedOnlyOnceItHasEndedATrialSetpoint`, and the rule `revert` in `ConformanceTest` and `SunSpecAgentTest`.
