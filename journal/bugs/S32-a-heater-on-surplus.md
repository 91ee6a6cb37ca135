# S32: A heater on surplus ratchets the battery up (partly open)

Found by: a tester of the site agents, as a lead, and then with a real agent and node.

**Showed.** On a target of 1 kW the battery gave up to 4.1 kW more than it would have. 2 of 28 targets were falsely `met`, and 5 Wh were billed for a true 49.

**Cause.** The heater takes up what the load exports. The agent takes that for the house, which the battery would have served anyway, and so raises its baseline.

**Fix.** A change of the house that answers a new or larger load within 3 s is not followed, and is in doubt (`Surplus`). If it lasts for 15 s, the inverter gets a rest.

**Cost.** A house that happens to change just then leaves the grid short, with that doubt, until the rest. The 15 s were chosen with `BusySiteTest` in view: at 30 s its doubt was 5.1% of the energy, where 5 are allowed.

**Tried.** Doubting every change that a load could have caused took a busy site's doubt to 15%, and cost a common step of the house its proof. A rest alone does not help: the inverter's own control then feeds the heater.

**Open.** A heater that waits for longer gives the same readings as a kettle that is switched on then. It still ratchets the battery up. The report is then true of the grid connection, but not of the battery.
A tester of the fix showed that it does little for lasting loads. A relay heater that takes more than the load is not noticed. A smaller or a slow one is in doubt only until the rest, in which the inverter's own control feeds it, and it becomes baseline. The relay heaters gave 14 or more false `met`.

**Test.** `SurplusHeaterTest`. Its second case is expected to fail.
