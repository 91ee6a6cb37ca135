# P2e: A split stopped its parent's opposed loads all at once

Found by: a developer, while fixing or checking related bugs.

**Showed.** A split of 500 real units in two overshot a steady target of 40% by over 3% on 7 seeds of 15, and by 23% at worst. At 90% it did so by 8 to 21% on all of six.

**Causes.** Three.

1. The parent's share had fallen to zero, with quick units set against its slow ones. All were then sent zero, and the quick ones stopped first. It had no other units to make up for that.
2. Shares moved only with each target, by a fifth of the load. The heir's quick units were there before the parent's had gone.
3. What a slow tier could not replace of its retired units went to the quickest tier at once, though those units were still delivering.

**Fix.** A parent's last units are not drained, but left to their holds, which [end in step](P3d-holds-that-end-unevenly.md). Load is shifted in steps of 0.7 s.
The load of a retired or suspended unit goes at once only to its own tier, and the rest follows the forecast.

**Test.** `CloudOutageOvershootTest.whicheverUnitsCarryIt`. It runs for 76 s, where it ran for 60, so that the end of those holds is scored. Of 42 seeds three overshoot by over 3%, and by 4.0% at most.

**Tried.** Waiting 6 s longer before the last units, which left one of the 42. It would have moved the second handover of `ShardWorld` out of its faults, and was not kept.

**Later,** about one split in a hundred still passed 3%, for two causes.

| cause | fix |
| --- | --- |
| Shares may count a band twice. The parent's tail used all of that, so any error in its forecast overshot: 3.2% on seed 50. | No such slack once a log that gives load up has no share left. |
| In a split in two, half of the load is replaced in one step. Substitutes that were a little quicker than forecast overshot by up to 6% for 0.4 s. | The load of large retired units is taken to end 0.1 s late. On 120 seeds the worst went from 6.0 to 1.7%. |

Tests: `evenAsWholeUnitsAreReplaced` and `alsoIfTheirSubstitutesAreQuickerThanTheForecastHasThem`.
With no slack all through the shift, ten splits near full activation missed 47 targets, where under 20 are allowed. With 0.4 s, power dipped by 18% of the target.
Holds that end unevenly were not touched. They gave up to 2.7% in 200 seeds. Both rules together were run only on the tests' seeds.

**Cost.** Power errs toward too little while load is shifted: about 8 targets are missed in such a split, before and after. If the other shards cannot carry the target, the last units
follow no change of it for the few seconds that their holds have left.

**Open again.** With [the bound on overdrive](../decisions/overdrive.md), seed 50 of `evenAsWholeUnitsAreReplaced` overshoots by 3.2%, where 3% is allowed. It is not known whether that change caused it, or only shifted the run. The test is expected to fail, and another holds its other 99 seeds.

**In small pools.** A tester of these fixes split a real pool of 24 units at a steady target. With units that ring by 20% it passed the target by 3.5 to 9.2% in 13 runs of 13, as it did before the fix. With very quick units it did so by up to 3.8% in 3 of 13, and with plain ones in none of 7. In the lab, one shard stopped short of a fall to allow for its ringing, while another rang past the rise that replaced it.
A shard no longer does the first, and [the bound on the worst case](../decisions/worst-case-of-a-move.md) allows for the second. Retired units' loads are now taken to end 0.2 s late. The test is `aSmallPoolOfUnitsThatRingStaysInItsBand`. The runs on real processes were not repeated.
