# P1c: A revision left out orders of silent units

Found by: the audit, seed 8405.

**Showed.** The audit's `3p` found `allocated_kw` and `held_kw` together over a band below what units were told, in 43 of 2,116 revisions, while it withheld the reports of some units.
In the lab, with the reports of 40% of a tight pool lost and its commands arriving, the sum was up to 11 bands too low.

**Cause.** A silent unit counts with what it is presumed to follow. It may also have heard a later command, or have been asked for more in case it hears. No figure had that.

**Why `held_kw` cannot have it.** It is what silent units are expected to deliver. One that hears sends the same reports as one that is cut off, which is none, so no one figure is true of both.
Counting all that was told would take it off `short_kw`, and a pool with dead units would show no shortfall in its record.

**Fix.** A revision states it apart, as `if_heard_kw`. Allocated and held power are in force if no silent unit hears, and with that figure if all do.
It is in the log, in an epoch's JSON, and in `revisions.csv` from export format 6 on. A pool with shards has it in each shard's rows.

**Tests.** `AllocatedPowerTest`: the three figures sum to what units were told, and units that are cut off still leave the record short. The audit's `3p` now adds the three.

**Limit.** The first two alone are as low as before, and must be (`whichTheOtherTwoFiguresLeaveOut`).

**Cost.** A few bytes in a revision while units are silent, and one more pass over those units.
