# P2e: A split stopped its parent's opposed loads all at once (partly open as P2)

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

**Still open** (`evenAsWholeUnitsAreReplaced`, expected to fail). In two of the three, the holds of the last units did not end evenly enough.
The third is another case. The first heir's units are replaced in one step, which in a split in two is half of the load. Their substitutes were a little quicker, and overshot by 3.5% for 0.4 s.
A split that Tidewell begins by itself has eleven shards or more, so its steps are far smaller.

**Cost.** Power errs toward too little while load is shifted: about 8 targets are missed in such a split, before and after. If the other shards cannot carry the target, the last units
follow no change of it for the few seconds that their holds have left.

**Open again.** With [the bound on overdrive](../decisions/overdrive.md), seed 50 of `evenAsWholeUnitsAreReplaced` overshoots by 3.2%, where 3% is allowed. It is not known whether that change caused it, or only shifted the run. The test is expected to fail, and another holds its other 99 seeds.
