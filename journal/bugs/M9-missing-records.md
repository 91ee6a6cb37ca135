# M9: Under a schedule, missing records were paid as delivery

Found by: the outside review of 0.4.0.

With a target of 0, a schedule of 10 kW and no records yet, a quarter-hour had 2.5 kWh of downward delivery. So had the seconds after a pool's last revision.

**Cause.** The whole schedule was taken off a curve in which an unheard unit is 0 W.

**Fix.** `PowerCurve` has two readings: with the whole schedule taken off, and without the share of it that lay on unheard setpoints or that follows the last revision before a stop. The one nearer to zero counts.

**Test.** `MissingRecordsAreNotPaidTest`.

**Rejected.** The second reading alone. After a trip others take over the lost unit's part of the schedule, which would then be paid as delivery.

**Cost.** While records are missing the pool is paid too little, never too much. A pool whose records show that it missed its schedule still has that counted against the target.
