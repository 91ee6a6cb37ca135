# N305: The rest of a pool made up the houses of units that left

Found by: the sweep of 0.8.0 (the leads of verdicts and users), and a tester with a script.

**Showed.** As a group left for its test, the other units gave its houses' 20 kW on top, and the targets were `met`. Settled delivery was up to 90 kW off as a group left and returned. Moves, retirements and enrolments did the same.

**Cause.** A change of the pool's units passed for a change of its houses.

**Fix.** A declared value holds for the units that the pool had when it was declared. Later values have the new ones at once.

**Tests.** `BaselineHasATimeTest.theRestDoNotMakeUpTheHousesOfUnitsThatLeaveOrJoin` and `norThoseOfAGroupUnderTest`, and two in `HouseForecastTest`.

**Cost.** Those houses are in doubt for the lead and 10 s. A restart within that time was [N308](N308-restart-forgets-houses-that-left.md).
