# I313: Profiles undid or passed their owners' settings

Found by: the sweep of 0.8.0. Victron's was found by going through the other five profiles.

**Showed.** A Sungrow's forced charge was ended by a release that was owed from before a lost link. A FoxESS was charged past its owner's 80%. A SolarEdge's limits of 2,500 W were 5,000 W after one load. A Victron's release replaced its owner's grid setpoint by 0 W.

**Cause.** A release wrote constants whatever the inverter showed, and a profile could not name an owner's limit.

**Fix.** `requires` and `steered_if` are read just before a release. A profile can read the owner's limits, range of charge and grid setpoint. `FoundSettings` saves what a setpoint writes over, and a release puts that back, also after a crash.

| Make | What was checked |
| --- | --- |
| Kostal, OpenEMS | They write only a setpoint, which lapses. |
| SMA | Its six registers are an external manager's, and cannot be read. |
| Huawei | It writes only the parts of a forcible command. One of the owner's uses the same registers, and is not told apart. |

**Not mended.** A SolarEdge whose agent is dead keeps its last setpoint as a limit until an agent runs again (Q52). Nothing else can write to it. It states `never` for that reason.
An agent of 0.8.0 saved nothing, so a limit that it left when it was killed is taken for the owner's. It must be stopped in order before the upgrade, or the limits set by hand.

**Test.** `OwnersSettingsTest`.

**Cost.** One more request before a Sungrow's release, and one sync before a SolarEdge's first setpoint. Sites with the profiles of FoxESS, SolarEdge and Victron must be probed again.
