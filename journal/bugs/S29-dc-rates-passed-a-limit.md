# S29: An inverter whose rates are of DC power passed its site's limit

Found by: a tester of the site agents, as a lead.

**Showed.** With a real agent and node. An import limit of 4 kW was passed by about 100 W for a whole load, though the site meter showed it.

**Cause.** The limit cut the setpoint, and took the battery to give just that. Such an inverter draws its losses on top.

**Fix.** `Connection` keeps free what the battery has been seen to give beyond its setpoints.

**Cost.** The limit is still passed by that much for the 2 s that this takes.

**Test.** `ConnectionTest.aBatteryThatGivesMoreThanItIsAskedKeepsThemToo`.
