# N110: A setpoint that outlived its agent was delivered twice, and `met`

Found by: a trial of 0.7.0 as a new user, with the bridge that the manual described.

**Showed.** The process that served a quarter of 16 batteries was killed at a steady 30 kW. Their cloud had no timeout. Others took over, true power stayed at 37.6 kW, and nearly every verdict was `met`, with no alarm.

**Cause.** Everything took it that a silent unit stops with its hold. Only a live agent makes that true. Real inverters go on for a minute, two, or for ever.

**Rule.** A unit has `revert_ms` and `command_delay_ms`. From its last reading until its hold and both have passed, it may give its last setpoints: in proofs, steering, firm power and grid limits.
The log knows of that before the unit's first load. [The decision](../decisions/kept-setpoints.md) has the options and the figures.

**Cost.** Nothing for a unit with neither time. With a timer of 12.5 s on all units, a maker's outage in which the agents live costs 16 points of delivery. With 60 s, ordinary dropouts cost 2.

**Tests.** `KeptSetpointsTest`, `GridLimitsTest.aSetpointThatOutlivesItsAgentStillCounts`, `NodesWithKeptSetpointsTest`, and `ExampleAgentTest.aKilledBridgeGivesNoFalseMet`, which kills real bridges and then all three nodes.
