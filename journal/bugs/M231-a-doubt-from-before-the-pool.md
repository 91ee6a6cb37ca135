# M231: One unit's absurd doubt widened a pool's bounds from before the pool existed

Found by the audit, with an agent that puts the largest number into `doubt_j`. A pool that gave 1.29 kWh had bounds of 1.06 to 144 kWh, where 0.7.0 gave 1.12 to 1.58. The truth lay within them.

**Cause.** A doubt that is larger than its record may be of the time since the unit's last record. With no last record in sight, that time had no start.

**Fix.** It starts no earlier than the pool's first revision, and a record that began as the last one ended has no such time. `UncountedEnergyTest.butNotBeforeThePoolsFirstCommand` holds that.

**Left.** A unit that joins an older pool, and states such a doubt in its first record, widens that day's bounds by its ratings until then. The record does not tell it from a unit that had its last load in another log or on an earlier day.
