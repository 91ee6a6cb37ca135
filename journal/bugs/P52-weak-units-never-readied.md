# P52: A pool that was short left weak units idle

Found by: `PrequalificationTest.aDipOf15PercentFailsPjmsTestToo`, once other fixes had changed its run's course. 0.6.0 has the same code.

**Showed.** A derated group was 9 kW short for 20 s, and a sound unit with 1.6 kW of usable power was asked for nothing. With a limit of 100 W more, it was loaded at once.

**Cause.** A unit that faces a sleep or a rest gets a load only once `Readying` has taken it through that. That passed over every unit with less than twice the readying load, whatever the pool lacked.

**Fix.** While the ready units cannot carry the target, any unit that can take that load is readied.

**Cost.** Such units change between charging and discharging more often.

**Tests.** That one, and `WeakUnitsTest`.
