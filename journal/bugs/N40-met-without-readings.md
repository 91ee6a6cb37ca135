# N40: An inverter that went on unread gave a false `met`

Found by: a tester of the verdicts of 0.6.0.

**Showed.** One agent of twelve lost the link to its inverter, which stayed at 5 kW. The target fell to 20 kW. All 21 targets were `met` at a true 24.9 kW, with a band of 0.6.

**Cause.** A missing reading was bounded by the orders of the last seconds. Once the hold was over, both bounds were 0, and counted as a sure value.

**Fix.** `Unasked` keeps the last reading and every order since, until a reading, a stated stop or `ends_holds` shows the end. That holds for a frozen meter too, through a later silence,
and for a successor. It widens the proof, and the pool is off track if it would miss with that power. See [the decision](../decisions/unasked-power.md), which has the cost.

**Tests.** `UnaskedPowerTest.anInverterThatGoesOnUnreadIsNotTakenToHaveStopped` (7 of 7 failed), `UnaskedPowerIsToldTest`.
