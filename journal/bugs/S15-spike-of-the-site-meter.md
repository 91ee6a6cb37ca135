# S15: One wrong reading of the site meter reversed the battery

Found by: a tester of the site agents.

**Showed.** With a real agent and node. For one second the meter read tenfold. On a target of +2 kW the battery charged with over 2 kW, and then gave about 4 kW.

**Cause.** The baseline followed a median of 0.3 s. The setpoints that this caused then hid for 6 s that the house was back.

**Fix.** Only what all readings of 1.2 s agree on moves the baseline. A site's limit still cuts at once, but not past the baseline if the jump is beyond the rating.

**Tried.** Waiting only for a house beyond what was seen would keep following prompt, but a meter that reads 0 for a second would still steer. It was not built.

**Cost.** The grid gets each step of a house for 1.3 s longer. Reports and records show that.

**Test.** `MisleadingSiteTest.oneWrongRefreshOfTheSiteMeterSteersNothing`.
