# P32: A longer ramp revives a trade (open)

Found by: a tester of the control room's tools.

**Showed.** A trade of 100 kW and its ramp of 10 s were over. Setting `schedule_ramp_ms` to 120,000 brought 40 kW back at once, which fell over 48 s.

**Cause.** `EnergySchedule.wattsAt` spreads every step by the present ramp, past ones too.

**Fix.** None has been tried. Each step should keep its ramp, and a new setting hold only for ramps that have yet to begin. The catalog must date the change for that, and statements must read it alike.

**Test.** `WhatHasEndedStaysEndedTest.aLongerRampBringsNoTradeBack`, expected to fail.
