# N101: A `short` was three times too large after most units had tripped

Found by: the market's world, seed 62329.

**Showed.** Ten of twelve units tripped while they gave 28 kW. The target ran out, and the schedule asked for -18 kW. The `short` stated -43 kW, where -15 lacked.

**Cause.** A `short` is at least what the counters' hindsight shows. That keeps a silent unit where it last reported until its orders have ended. The pool was steered blind, so orders to charge kept the units' discharge alive.

**Fix.** For a unit that is overdue, its last report ends with its first order the other way. On the code that it was found on, the seed then states -14.9 kW.

**The check was wrong too.** It held the size against a target that had run out, and so failed the right size as well. It now takes what is left of the ramp, and still fails the wrong one.

**Test.** `CountedSilenceTest`.
