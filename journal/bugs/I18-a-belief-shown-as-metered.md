# I18: Live delivery shows a belief where a reading is doubted

Found by: the audit, `answers`, seed 11017.

All units failed and did not admit it. 8 to 10 s later the series' `delivered_kw` rose from 240 to 293 kW, with the quality `good`, while true power had stood at 166 kW for 7 s.
The settled bounds held the truth. The status and IEC 104 point 101 have the same figure. `LiveDeliveryTest` showed 80 kW where under 38 would be right.

**Cause.** `Headcount` summed what the estimator believes. It carries a late reading on to its report as if the unit followed its setpoint, and a pool that is short keeps asking failed units again.
In the lab, 8 s after the failure, the beliefs summed to 123 kW and the readings to 20. 0.5.0 has the same sum.

**Fix.** Live delivery is the sum of the readings themselves. A unit whose meter is stuck or wrong is left out, and counts as a silent one does against the quality.
The belief corrected by the energy counters lost: it showed -37 kW for a true 4.

**Cost.** The figure trails a move by the meters' whole lag, as the manual always said.
