# Makers' registers are data, and a probe stands between them and a battery

**Problem.** Of 60 battery controls in evcc, 3 use the SunSpec models that we steered, and 35 a maker's own Modbus map. All that makes a reading provable (baseline, doubt, site meter, limits) was tied to SunSpec's points.

**Design.** `ModbusInverter` and `Delivery` keep all that, and talk to a `Driver`. `SunSpecDriver` has the models and their timers. `ProfileDriver` runs a YAML file. The 382 tests of the SunSpec agent passed with the new seam.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What a profile can say | Sums of registers, and steps that write numbers or one of four variables. Eight makes needed no more. | Expressions or scripts, as in evcc: a wrong one cannot be refused before it writes. That leaves out Sungrow's older firmware, whose sign is a bit of another register. |
| The timer | A constant, and `revert_ms` is what the probe measured, plus a quarter and 2 s. | Setting it to each hold, as with SunSpec: one make counts minutes, two are set by hand, and it would wear flash. The profile's word alone: a Sungrow set to 60 s was reported to take 80. |
| A make with no release (Kostal, OpenEMS) | Write the baseline, and count the inverter as steered until the timer has passed. What the house then lacks is reported as delivery. | Only falling silent: every load would outlive its hold by the timer. |
| Flash | A count for each register and day, in a file. Equal values are not written, and the budget sets the command gap. | A count in memory: an agent in a crash loop would have no budget. |
| Which registers count as flash | Those that a maker's warning covers (SolarEdge), or that no controller writes often (Huawei). | All that are not known to be safe: only SMA's and Victron's are. It is a judgement, and the manual says to ask the maker. |
| A setpoint of several requests | All must leave within one timeout. | Stating their sum as `command_delay_ms`: that marks the fence as ending at an API, and costs delivery in a calm. |
| Victron | The grid setpoint that is kept out of flash. It has no timer, so it is `never`. | External control (mode 3) is meant for this, but takes the owner's self-consumption away, and needs a second unit identifier. |
| The meter's lag | The probe gives how much later one meter is than the other. | The delay from write to reading: most of it is the inverter's, and a lag that is too long dates readings too early. |

## What failed

- A release by timer first trusted the timer: once that should have run out, it wrote nothing. The probe's test of a stuck timer found the load still on. A load is now always ended by a write.
- SolarEdge was to be read on the DC side, since its AC power is reported never to be negative. That would claim a discharge that only displaces the sun. It reads AC, and such an inverter fails its probe.
- OpenEMS's setpoint register nearly stayed out. Its own source gives only an offset, and the usual second sources use another register.

## What is left

- No profile has met hardware. Seven have passed against [servers that were written without sight of them](modbus-servers.md), and FoxESS's did once [a wrong rule](../bugs/S63-a-noisy-meter-broke-the-rule-meter-age.md) was mended.
- A unit with a flash budget is rested within five minutes and may not take its load up again for fifteen. It needs the planner's slow units.
- No shipped profile reads the inverter's state, so a trip shows only as a fall of power.
- SMA's hybrids and FoxESS's older H1 and H3 were left out: two sources for their discharge were not compared.
