# S7: A counter that reset killed the example agent, and one that stuck paid nothing

Found by: the outside review of 0.4.0.

**Showed.** A reset of 12 MWh ended the example with `ValueError`, and wrapped in Java. A counter that stood still gave records of 0 W for proved targets.

**Cause.** A record was the counter's difference, unchecked.

**Fix.** `EnergyTally`, and `Tally` in the example, follow the counter while it is credible. Where it moves faster than the unit can, stands still for over 1 Wh of readings, or cannot be read, they sum the power readings, cut to between zero and a recent setpoint, and log it. A counter that catches up is not counted twice. For ten minutes after it stood still, each of its steps must agree with the readings: without that, a counter in tens of watt-hours had its step up replaced by the readings, and its step back believed.

**Test.** `FaultyCounterTest` and `examples/agent/test_agent.py`.

**Not done.** Using the readings whenever the two differ by a tenth: a late, stuck or wrong power reading beside a sound counter is at least as common. No node compares a unit's records with its reports, so other makers' agents gain only the checks of [M7](M7-counters.md), which also marks a bridged record in the statement.

**Cost.** If the counter and the power reading freeze together, the setpoint is claimed until the pool takes the load off that stuck meter.
