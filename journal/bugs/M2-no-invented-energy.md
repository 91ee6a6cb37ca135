# M2: Energy was paid that no meter showed

Found by: the outside review of 0.4.0.

A record of 2 GW for 0 ms holds no energy, so it was possible, and its owner was paid 389 kWh for the fall from that level. A unit whose records all said 0 W was paid its modelled steps and falls.

**Cause.** `UnitPower` drew its model whatever the records said, and started it from any mean.

**Fix.** The model starts within 1.5 times the setpoint, and is scaled by how much of its energy the last two records show. A record of no energy draws nothing.
A fall ends where the next command may have begun. Records could also each claim a whole hold, a second apart: together they are now held to the ratings over the time that there was.

**Tests.** `NoEnergyIsInventedTest`, `OneRecordMintsNothingTest`, and the units that stop following in `StatedEnergyThroughFaultsTest`.

**Tried.** Comparing only with the model's net energy. Where that cancels, any record bore it out, and a pool that had stopped following was paid 0.8% too much. So its peaks count too.

**Cost.** Issued days get a correction. A unit can still lie within its ratings, since nothing signs a meter.
