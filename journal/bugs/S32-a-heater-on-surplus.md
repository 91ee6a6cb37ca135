# S32: A heater on surplus passed for the house

**Showed.** On a target of 1 kW the battery gave up to 4.1 kW more than it would have. 2 of 28 targets were falsely `met`, and 5 Wh were billed for a true 49.

**Cause.** The heater takes up what the load exports. The agent takes that for the house, which the battery would have served anyway, and so raises its baseline.

**What failed.** 0.7.0 doubted only a change that answered a new load within 3 s, by no more than that load, and only until a rest. A heater that waits gives the same readings as a kettle, a relay heater takes more than the load,
and in a rest the inverter's own control feeds it. Relay heaters gave 14 or more false `met`.

**Rule.** No reading tells such a load from the house, so only the installer can. Without `--no-surplus-loads`, every rise of the house under a discharge and every fall under a charge is doubt (`HouseUnderLoad`).
It stays through rests. A rise is never more than the house draws beyond the least that it has been seen to, and a fall likewise. With the statement nothing is doubted.

Netting rises against falls would cost less, but then an oven that goes off hides a heater that has come on. Never forgetting a rise would leave a site in doubt for good after its first kettle.

**Cost.** On `BusySiteTest`'s site, whose house steps every 20 s, the doubt as a share of the energy, over five seeds:

| own control | with the statement | without |
| --- | --- | --- |
| follows the house | 2.4% | 77% |
| takes the surplus | 11.7% | 13.1% |
| idle, by the clock, or shaves peaks | 2.6, 2.6 and 10.1% | the same |

So such a site proves no target until its installer has looked. The battery still feeds a heater that is there, as its own control would. The bound takes it that the rest of the house draws no less than it ever has since the agent started.

**Test.** `SurplusHeaterTest`, `BusySiteTest.andAlsoWhereAHeaterMayFollowTheMeter`.
