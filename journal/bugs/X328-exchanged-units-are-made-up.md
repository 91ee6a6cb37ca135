# X328: The rest make up for units that leave while as many join (open)

Found by: a tester.

**Shows.** If one table retires units and enrols as many, a pool with a declared baseline makes up the leavers' houses for about its lead, and its targets can be `met`. That gave 80 kW for 60.

**Cause.** The sums name no unit. With their number unchanged, `HouseCount.read` takes the newcomers for the leavers, and the difference for a change of the houses. So the mend of [N305](N305-rest-made-up-houses-that-left.md) does not act.

**Not mended yet.** No fix was tried.

**Test.** `ExchangedUnitsTest.norIfAsManyWithIdleHousesJoinAtOnce`, marked.
