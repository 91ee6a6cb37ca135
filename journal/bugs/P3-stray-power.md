# P3: Power strayed as a pool wound down

Found by: the outside review of 0.4.0.

**Showed.** On a sharp signal, power left the span from the last target to zero by up to 5.8% of what was sold, 15 to 23 s after that target.

**Cause.** After a jump, slow and quick units stand loaded against each other, by up to 37% of the sold power. All of that had to be gone 7 s after the ramp, and most came off in the last 3 s.
Units within their command gap then dropped to zero, whatever cancelled them. The metered power of resting units was also shed as if it were a load, which pushed others the opposite way.

**Fix.** Such loads come off by 1% of the sold power a second, unit by unit, and more slowly while power strays. The quickest tier balances what the others have shed in the same round. The units are released once that would
stray by under 0.4%, and the coordinator rests once none is loaded. The clock is only a backstop, 30 s after the ramp.

**Tests.** `StrayPowerTest`. Over seven kinds of pool with no fault, 10 of 56 runs strayed by over 1% before. Now 3 of 112 do, by 1.2% at most.

**Tried.** A longer settling time alone, and shedding sooner. Shedding by each tier's net load left the units within a tier opposed. Shedding slow tiers only as far as the settled forecast allowed stalled them.

**With no quick units** power passed zero by 2.4%. The forecast showed that 4 s ahead, but opposed load came off only once power was about to stray, too late for slow units.
It now comes off ahead of time (`alsoWithNoQuickUnits`). On 60 seeds such a pool strays by 1.0% at most from the start of the ramp on.

**What is left.** A shard that is paused while its units oppose each other strays by up to 1.2%, where it was 3.3% before [holds were fitted](P3d-holds-that-end-unevenly.md).
A pause of 10 s just after a jump on the real fleet went from 5.3 to 2.2% at worst. On starved nodes five shards strayed by 1.3%.

**Cost.** No target is affected. After a jump, setpoints that cancel each other last up to 30 s beyond the ramp, where all were zero after 7 s.

**The pace is now 2% a second.** At 1%, 16 of 40 pools whose shards had been paused were not at rest 9 s after the ramp. At 1.5% it was 12, and at 2% it is 9.
Stray power is the same: 12 of 200 pools with no quick units pass 1%, and 14 of 200 small real ones, at either pace. The worst of the former, 2.8%, is still inside the band of its last target.

**Beyond a last target.** It was argued that no planner can prevent this, since none knows which target is the last. That was wrong: it need only keep to the inner half of the band.
With no quick units, power now does so after every rise (`Settling`, [and its cost](../decisions/overdrive.md)). `alsoWithNoQuickUnits` holds 200 seeds under 1%, where 10 were over. The tail is near that limit, so other seeds may pass it.

**Late to rest.** Pools with a paused shard still revised 9 s after the ramp. That was put down to opposed loads, but all setpoints had long been zero. `ShardView` took the tails in a shard's last run-down for load, and now gives it one hold.
A share too small to be worth a new split also outlasted the ramp, by 30 s. At a target of zero none is too small.
One more pool still had 0.52% of its power 5 s after the ramp, so slow units with prompt meters are now unloaded first. `aShardThatComesBackDuringTheRampKeepsNoLoad` allows no seed to fail.
