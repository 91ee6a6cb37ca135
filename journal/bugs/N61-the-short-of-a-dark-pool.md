# N61: The `short` of a dark pool counted on its silent units

Found by: seed 55 of the market's world, whose course [N60](N60-an-early-mark.md)'s alarms had changed.

**Showed.** A target of 184 kW was beyond a pool's ratings. Eleven of its twelve units tripped. For 13 s each `short` said that 66 kW were missing, when about 165 were.

**Cause.** A pool that hears almost nobody is steered blind, and its estimate has the silent units follow. An `unconfirmed` leaves them out of its size. A target beyond the ratings gets a `short` instead, which did not.

**Fix.** The `short` of a dark pool is at least what its answering units and running holds cannot give.

**Cost.** If the silent units do hear, `kw` is too large. The bounds beside it are as they were.

**Test.** `ShortSizeTest.aDarkPoolWhoseTargetIsBeyondItsRatingsCountsOnNoSilentUnit`.
