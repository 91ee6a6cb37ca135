# N174: An early last call took stated limits to last

Found by: the node world, fresh seed 2001700037 on e146ade2.

**Showed.** Under grid limits a target was `short` by at least 5.0 kW, 60 ms after it was due. Power came within 1.0 kW of it.

**Cause.** At its last call, the limits that units state rule a target out, since only 350 ms are left in which they could rise. But a target that may have been held up has its last call up to a whole deadline early. What the units could give then had seconds to rise.

**Rule.** Stated limits rule a target out, and bound its size, only in the second half of its deadline.

**Cost.** Such a target gets an `unconfirmed` alarm at once, and its `short` from the readings.

**Test.** `VerdictsTest.statedLimitsRuleATargetOutOnlyNearItsDeadline`.
