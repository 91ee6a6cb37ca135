# N65: The bounds of a verdict missed a step just before the deadline

Found by: seed 26 of the nodes under grid limits, whose course [N60](N60-an-early-mark.md)'s alarms had changed.

**Showed.** A `short` said that at least 9.5 kW had been missing. A unit had added 10 kW in the last 20 ms before the deadline, which left 0.8.

**Cause.** The bounds ended with the last tick before the deadline, and ticks are 250 ms apart.

**Fix.** The first tick after the deadline counts too, as the one after the due time already did.

**Cost.** The least of a verdict's bounds is lower by what power moves in a tick.

**Test.** `ShortfallSizesTest`.
