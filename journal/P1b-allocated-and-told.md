# P1b: An allocation is not what units were told (open)

**Showed.** The audit's `3p` found `allocated_kw`, with what is held, over a band away from the units' setpoints in up to 1% of revisions. In the lab, with commands 1.2 s late on their way to 60% of the units, the worst revision is about two bands off on two seeds of three. With no fault none is off.

**Cause, by reading.** A command that is not confirmed in time is taken for lost, and left out of `allocated_kw`. It can still land within its fence, and the unit's record then shows it in force. Each command's own row in the record is right.

**Fix.** None was tried.

**Test.** `AllocatedPowerTest`, which is expected to fail.
