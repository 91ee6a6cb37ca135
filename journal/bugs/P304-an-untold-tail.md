# P304: Power that outlasted the ramp to zero got no notice

Found by: the sweep of 0.8.0 (history, C10; Q24).

**Showed.** After a wind-down or a stop, power stayed up to 16 kW off zero for a deadline, with no warning. In the lab that was so in 16 of 40 pools of 100 real units, and in all 40 of slow homes.

**Cause.** The corridor reached up to the last target until the pool was at rest, and for 30 s more anything under 3% of the sold power was excused. Both were meant to spare a person the alarm, and spared the operator the notice too.

**Fix.** From a deadline after the ramp's end, only the band of zero is proof of being inside. At rest, a tail gets marked notices until it has died away. Neither raises an alarm. Taking the excuse away alone changed nothing, since most tails end before the rest begins.

**Test.** `ToldTailTest`. None of 120 runs has an untold lapse.

**Cost.** A few more marked notices after a wind-down.

**Left.** The power itself is unchanged. The score of stray power counts from the last target and not from its band, so a pool that holds a high last target within its band can score up to 3%.
Small pools still score over 1% in about one run of ten, and up to 4.6% after seconds of very slow commits. A lost majority in a deep fall is as in [P3d](P3d-holds-that-end-unevenly.md). No remedy for these was tried.
