# X306: A kept setpoint that nobody states is delivered twice (open)

Found by: a reading of the manual.

**Shows.** If an inverter keeps its setpoint, and neither its agent nor the fleet's table gives a `revert_ms`, its load is delivered twice once the agent dies. The verdicts are `met`.

**Cause.** A unit that states no time counts as one whose setpoint ends with its hold.

**Why the planner alone cannot mend it.** On the wire, a `revert_ms` of 0 is the same as none, and the protocol of 0.8.0 says that leaving it out promises 0. A fleet that keeps that promise and one that breaks it send the same bytes.

**Tried.** [A patch](../patches/unstated-timers.patch) makes the field optional, and the Java agent states its 0. While a unit with no stated or enrolled time is silent, its last load is stray power, which the log keeps. It is steered as before. The marked test then passes.
But every other agent that follows the protocol leaves the 0 out, the example and the audit's among them. These are three lab runs of 200 such units under a steady target, with 180 targets:

| | `met`, 0 stated | left out | with an alarm, 0 stated | left out |
| --- | --- | --- | --- | --- |
| Only the usual dropouts | 172 | 159 | 0 | 8 |
| 5% of the units are silent from 30 s on | 169 | 37 | 2 | 136 |

It is not in, since it is not whole. It needs a way to enrol a known 0, a status that names the units, the same doubt in grid limits, slow units and the bounds of pay, the new field in the example, the audit and the conformance rules, and an upgrade step.

**Test.** `KeptSetpointsTest.aTimerThatNobodyStatesGivesNoFalseMet`, marked.
