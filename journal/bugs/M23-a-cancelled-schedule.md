# M23: A target that cancelled the schedule passed for an outage

Found by: a tester of pay.

**Showed.** A pool had sold 60 kW, and a target of -60 kW stood for 20 s, three times. It was paid 0.27 of 1.00 kWh, with a shortfall.

**Cause.** No unit had a load, so revisions came only every 15 s. A statement took any gap over 10 s for an outage, in which nothing is paid.

**Fix.** After a revision whose target and schedule cancel, only a gap over 20 s is one (`ScheduledPower`). More revisions would not have mended the days that are sealed.

**Test.** `LongRestTest.aTargetThatCancelsTheScheduleIsDeliveredWhileTheUnitsIdle`.

**Cost.** A true outage of under 20 s in that state is paid. The units did what was asked in it.
