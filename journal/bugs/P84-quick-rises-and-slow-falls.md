# P84: A starved pool moved load to quick units faster than slow ones gave it up

Found by: the drill `overload-small-pools`.

**Showed.** One pool of 180 gave 641 kW for a target of 487, which is 29% of what it had sold. Six more passed 3%. No revision summed to more than its target.

**Cause.** A starved node loses sight of units and finds them again, so a revision can move half of the load at once. `Restraint` counted a lowered unit at its new setpoint.

**Fix.** In a starved pool, it also counts what that unit will still give when the quickest have risen. The rises wait for the next revision by as much.

**Cost.** Such a move can dip for one revision.

**Test.** `ShiftedLoadTest`. Its worst of 48 seeds went from 5.3% to none.
