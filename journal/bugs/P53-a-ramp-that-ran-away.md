# P53: A ramp down ran away

Found by: `WindDownTest`, once the bound on opposed loads had changed its run. No release had it.

**Showed.** A pool in a split fell from 24% of its sold power to nothing in 1.5 s, with 4 s of its ramp left.

**Cause.** A target that has run out is followed less what its units lacked. On a ramp, setpoints run ahead of slow units, which also counts as a lack. So each revision cut the ramp, and that made the next lack.

**Fix.** Only the lack at the target's end counts.

**Left.** A grid limit that is both lowered and raised within the ramp lets power come back up to that ramp.

**Test.** `WindDownTest.andSoDoesAPoolThatIsBeingSplit`.
