# S315: True power of a pool with shards can pass its award (open)

Found by: an earlier test, which gave it a ceiling (Q32 of the sweep of 0.8.0).

**Shows.** A pool of 120 real units in three shards is cut to its award. On the worst five of 240 seeds its true power passes the award by 0.45 to 0.85%, for 0.7 to 1.7 s. That is within the band. None of the first 60 seeds passes it, with shards or without.

**Cause.** All five peak 8 to 9 s after a reversal. One maker's homes set out about 5 s late, behind late meters, and swing past their setpoints when the other units have nearly filled the award. Ten of the 240 seeds pass it at all.

**Tried.** A shard stood inside by a tenth of all that its late meters have yet to show, and not only of what is still on its way. Four seeds still passed the award, one by 1.6%. The mean after a reversal fell from 92.6 to 91.8% of it, which is under the limit of `mostOfTheAwardIsDeliveredSoonAfterAReversal`.

**Test.** `OvershootWithoutFaultTest.aPoolWithShardsNeverPassesItsAward`, marked.
