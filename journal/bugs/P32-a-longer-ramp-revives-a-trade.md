# P32: A longer ramp revives a trade

Found by: a tester of the control room's tools.

**Showed.** A trade of 100 kW and its ramp of 10 s were over. Setting `schedule_ramp_ms` to 120,000 brought 40 kW back at once, which fell over 48 s.

**Cause.** `EnergySchedule.wattsAt` spreads every step by the present ramp, past ones too.

**Fix.** When the ramp changes, the catalog notes the old one for each step whose ramp has begun, by the old length or the new. A trade cannot change such a step either.
Dispatch and statements read the same function. Not chosen: dating the change in the pool's log, since the catalog would then not know which steps may still be changed.

A tester of the fix found that ramps of two lengths could then overlap, and give -141 kW between trades of 100 and -100. So a new ramp also waits for the end of every kept one.

Another found that the new sum rounded half a watt the other way, so that `verify` called exports of 0.6.0 altered. The old sum is back, and kept ramps only correct it (`aRampIsRoundedAsInEveryRelease`).

**Cost.** A schedule has a new field, `kept_ramps`.

**Tests.** `ScheduleDeskTest.aNewRampHoldsOnlyForStepsWhoseRampHasYetToBegin`. `WhatHasEndedStaysEndedTest.aLongerRampBringsNoTradeBack` has no catalog, so it now changes the ramp by the catalog's function.
