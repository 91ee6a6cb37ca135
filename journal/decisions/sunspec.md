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

## Trial

Three nodes with TLS dispatched the agent on pymodbus's server to +2 and -2 kW. Steady records were within 13 W of the setpoint, and there was no
notice. Register offsets are those of `sunspec/models` at 7abdf89.
