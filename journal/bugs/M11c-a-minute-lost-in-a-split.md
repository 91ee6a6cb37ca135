# M11c: A split cost units a minute of availability

Found by: the audit, seed 8701.

**Showed.** 26 units that reported throughout were `silent` in `availability.csv`, for the minute that ended in their handover to a shard. Their owners were not credited with it.

**Cause.** A shard called its units silent from the moment it owned them, though they had yet to link to it.
And for the 16 s before that, both logs had them as retired. A minute that ended then had no row at all, which costs an owner as much.

**Fix.** The catalog marks an active unit that a log retires only to hand it over (`Unit.handed_over`). That log still notes how it stood, in a field of its roll call that 0.4.0 ignores (`handed_states`).
A query takes that row unless the heir has heard the unit in the same minute. A log calls no unit silent that it did not have in service for all of the 12 s.
A parent that has no units left asks for a revision, if it has none to file that minute under.

**Not chosen.** Parting the minutes by the time of the handover. The two logs learn of it at different times, so a minute would now and then be lost or paid twice.

**Tests.** `AvailabilityInASplitTest`, `ShardTreeTest`.

**Cost.** A unit that is silent during its handover gets no row for that minute, in place of a `silent` one.

**Beside it.** [M11d](M11d-an-heir-under-a-target-of-zero.md) and [M11e](M11e-a-split-during-an-upgrade.md).
