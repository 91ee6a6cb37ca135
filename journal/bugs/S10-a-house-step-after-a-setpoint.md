# S10: A sound SunSpec unit is taken for a wrong meter (open)

**Shows.** On real processes and a busy machine, 8 of 13 modelled 5 kW sites with a site meter were listed as `meter_wrong`, and got no load for about 65 s. Their house had stepped by 1.2 kW within 6 s of a load.
Their pools said `short`, and the truth stayed within the bounds of pay.

**Cause**, read from the agent's writes and the code. `OwnControl` does not follow a step of the house that recent setpoints could explain, since a late meter would make the loop swing.
The agent still reports what the grid gets, and the pool takes two readings far beyond their setpoint for a wrong meter.

**Test.** `UnseenChangeTest`, expected to fail. It has the agent's half.
