# N177: A proof that ended before a target bounded what it lacked

Found by: the node world, seed 2000000028 on 6daa601b.

**Showed.** Under grid limits an `unconfirmed` said that at most 18.7 kW lacked, 148 ms after its target was due. 19.6 kW lacked, and the estimate had 20.0 kW until it was cut to that bound.

**Cause.** The most that a target can lack goes by the power at its first instant. Bounds of up to a second before were taken to hold for that instant.
The sum of the shards' proofs ended 623 ms before the target was due, with at least 4.8 kW. Between the two, power fell from 7.9 to 3.3 kW.

**Rule.** A proof bounds a target's first instant only if it reaches the last tick before it. Otherwise the units' ratings do, as they did for a proof that was over a second old.

**Cost.** A verdict that is raised before the shards' proofs reach its target has a wider far bound. The rule decides no kind of verdict and no command. Notices differ, so some seeded runs take another course, but this seed has the same counts as before.

**Not known.** Why power fell was not traced. A proof that reaches the last tick still speaks for the up to 250 ms after it. The seeds of [N176](N176-fresh-seeds-with-false-bounds.md) were not replayed.

**Test.** `VerdictsTest.aProofThatEndsBeforeATargetDoesNotBoundWhatItLacks`, which had at most 30 kW where 35 lacked, and that seed.
