# N172: A split dropped idle units' readings from the proof

Found by: seed 32 of `UnaskedPowerIsToldTest`, once shards sent their proofs more often.

**Showed.** Power stayed 280 W from a target whose band was 180 W, for 5 s and with no warning. The proof had it inside.

**Cause.** Faults had held a split up, so six units had been between two logs for half a minute. Each drew 35 W, and reported that to the log that had let it go. With no command to time its link, such a reading proves nothing, and only bounds the unit. But a retired unit's bounds count only if it is in doubt, so the draw was in no sum.

**Wrong guess.** That those units were silent. Counting silent ones as their nameplates changed nothing.

**Rule.** As in [N106](N106-a-narrow-miss-is-met.md), the proof drops no part of a reading. The rest readings of units between two logs go into the sum of all such, and those that are silent into `unheard_kw`.

**Cost.** None in commands. Steering still does not make up for that draw.

**Test.** That seed.
