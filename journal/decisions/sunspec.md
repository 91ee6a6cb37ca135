# A stock inverter

## Libraries

| library | licence | verdict |
| --- | --- | --- |
| j2mod | Apache 2.0 | Chosen. Blocking calls suit one thread. |
| digitalpetri Modbus | EPL 2.0 | Usable, but the only weak copyleft that we would ship. |
| Nifty Modbus | GPL 2.0 | Cannot ship. |

j2mod retries by default, which could carry a setpoint past its deadline, and its `setRetries(0)` means the default. It also brings a
logging back end, which silently took over the log of every command until a live trial showed it. Both are switched off.

## The baseline

A SunSpec setpoint is absolute, and Tidewell's is an offset from what the battery would do anyway.

| option | verdict |
| --- | --- |
| Take the baseline as zero | A battery that was feeding its house would be paid for that. |
| Work it out from the house's meter | Needs a second device and a copy of each maker's control. |
| **Keep the last power seen before steering** | Needs nothing, and is what the meter can show. The house is not followed meanwhile. |

Since 0.5.0 [a site meter is used](second-source.md) where there is one.

After a crash the inverter may still be on the old setpoint. The first version joined at once and refused commands until that had faded,
and failed `reboot` in `conformance`. It now waits before it joins.

## Threads, timer and energy

A polling thread would let a setpoint wait for the bus after its deadline was checked. With one thread the check comes after any read,
and the price is that a hold can end one or two timeouts late. The revert timer is written after the setpoint, and only when the hold's
whole seconds change, since a write before it would lie between the check and the act. The counters of model 701 are not used: one
watt-hour is 1,800 W over a record of 2 s.

The first links reused their MQTT client after a lost connection, and heard nothing more: its flow of messages ends with the session.
`conformance` found that too.

## Model 124

Five of evcc's templates address model 124 and none 704, which was all that the agent could steer. `Controls` now hides which registers are written, and all else is shared.
Offsets are those of `sunspec/models` at 90b4a33.

The danger is the timer. It is optional, shows no countdown, is reported to be missing on Fronius's Datamanager, and to restart with any request on a GEN24.

| option | verdict |
| --- | --- |
| Believe a timer that reads back | A register can keep a value and do nothing, as the aGate's is reported to. |
| A list of good makers | We have no hardware to fill it from, and firmware changes. |
| Try it with a small setpoint, and watch the power | It would admit a device that reverts without clearing its mode. But it steers with no command, and a crash leaves that setpoint on the very device that fails. |
| **Try it with a window that limits nothing** | Harmless at any moment. It costs 11.5 s at each start, and may refuse a sound device. |

The trial uses the longest timer, so that it also finds another client that polls every few seconds. Model 704 has no harmless setpoint, so it gets no trial. It is withdrawn once a setpoint is found to have outlived its timer.

A timer that any request restarts brought three rules. The timer shrinks with the hold, or an agent that died at 9.9 s of 10 would leave its setpoint until 19.9 s.
The agent falls silent when a release does not work, or its own polls would hold the setpoint for ever. And a rate that differs from the one written for 3 s counts as a dropped setpoint.
The first version counted only releases that were refused, and missed a device that acknowledges and drops them.

`ChaGriSet` is left alone, though other programs set it: whether a battery may charge from the grid is its owner's choice, and no timer is known to undo it.

## A site's own limits

| option | verdict |
| --- | --- |
| The pool keeps them, from a reported site power | A report and a command lie between the house and the cut, and a lost link leaves 10 s more. |
| Cut by the meter's latest value | By reasoning: it swings while a meter lags, as following the house would. |
| Correct a site that passes its limit by itself | That is power which no command asked for. |
| **Bound the battery by the house that the baseline already tracks** | No second estimate. The price is that a step which recent setpoints could explain is cut up to 7 s late. |

The meter's sign is learned from a step of the battery, so a unit must move before it knows its room. It gets two such steps, and only if either sign would allow them.

## Trial

Three nodes with TLS dispatched the agent on pymodbus's server to +2 and -2 kW. Steady records were within 13 W of the setpoint, and there was no
notice. Register offsets are those of `sunspec/models` at 7abdf89.
