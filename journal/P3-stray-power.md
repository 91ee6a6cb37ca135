# P3: Power strayed as a pool wound down (partly open)

**Showed.** On a sharp signal, power left the span from the last target to zero by up to 5.8% of what was sold, 15 to 23 s after that target.

**Cause.** After a jump, slow and quick units stand loaded against each other, by up to 37% of the sold power. All of that had to be gone 7 s after the ramp, and most came off in the last 3 s.
Units within their command gap then dropped to zero, whatever cancelled them. The metered power of resting units was also shed as if it were a load, which pushed others the opposite way.

**Fix.** Such loads come off by 1% of the sold power a second, unit by unit, and more slowly while power strays. The quickest tier balances what the others have shed in the same round. The units are released once that would
stray by under 0.4%, and the coordinator rests once none is loaded. The clock is only a backstop, 30 s after the ramp.

**Tests.** `StrayPowerTest`. Over seven kinds of pool with no fault, 10 of 56 runs strayed by over 1% before. Now 3 of 112 do, by 1.2% at most.

**Tried.** A longer settling time alone, and shedding sooner. Shedding by each tier's net load left the units within a tier opposed. Shedding slow tiers only as far as the settled forecast allowed stalled them.

**Still open.** A shard that is paused while its units oppose each other: the quick ones stop first, and nobody can command the rest. That strays by up to 3.3% (`StrayPowerTest`, expected to fail).
Small pools stray with no fault too: 120 units that are all slow did by 2.4% (`alsoWithNoQuickUnits`, expected to fail). On starved nodes five shards strayed by 1.3%.
The measure also counts the 10 s for which the last target is kept, when a unit that drops out moves power within its band.

**Cost.** No target is affected. After a jump, setpoints that cancel each other last up to 30 s beyond the ramp, where all were zero after 7 s.
