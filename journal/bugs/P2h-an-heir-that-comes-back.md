# P2h: An heir that was back took load that its parent still delivered (partly open as P2)

Found by: a developer who tried to break fixes that others had made.

**Showed.** In a split of 500 real units in two, the first heir lost its majority for 4 or 8 s while load was shifted to it. When it was back, a steady target was overshot by 9 to 100%, in ten runs of ten.

**Cause.** The parent had rightly taken the load back, but its weight had run down, so the heir got all of it again in one step. That raise waited only for the part that the parent's slow units carried.
If the parent's last units were released meanwhile, the quick ones too kept their load until their holds ended.

**Fix.** A raise waits for all that the pool's own log is forecast to deliver beyond its share, from a second ahead on (`ShardView.wattsBeyond`).

**Test.** `CloudOutageOvershootTest.anHeirThatIsBackWaitsForItsParentsPowerToGo`. Seven of the ten runs now stay under 3%.

**Tried.** Counting only what is forecast for a second ahead left 18%, since units that had just been raised were still on their way up.

**The step itself.** Of 44 pauses between 41.2 and 47.9 s, 9 to 14 still overshot by over 3%, by 11% at worst. The load went back in one step, and the parent was released on the clock.
It then had either that load, or hundreds of kW on units that cancelled each other, and their holds ran out unevenly.
Now the parent's ramp begins anew while an heir is lost (`Sharing`), and so does the handover's wait while an heir has no leader (`Handover`). None of 44 pauses is over 3%, but the worst has 2.98%, and on an earlier commit 2 of 20 had up to 3.8%.
A split now waits for as long as an heir has no leader.

**Heard before its sums.** An heir's first news after a long silence can have no sums. It was given 420 of 800 kW by its old weight, and the next target took that back to 53 kW. The swing overshot by 4.1%.
While a split shifts load, a shard whose news is over the longest grant newer than its sums now has no weight (`ShardView.dropOutdatedWeight`). That run has no overshoot. Outside a split the old weight still counts until the next sums.

**Shards that recover from slow links** (part of P1) overshot for a like reason. Their shares were raised while the quick units of the others were still on their way up.
An excess of over three bands on such units now holds a raise back, and one of six counts in full. None of 160 seeds overshoots by over 1%. Counting every excess lost: sound splits missed 22 targets of 470, where they miss 10.

**Still open**, as P2. A released parent can still have some load on units that cancel each other.
A parent that is itself a shard is waited for as before, since its forecast can be older than its share. It has other shards beside it to take a lost heir's load. That case was not run.

**Cost.** With no fault, 14 such splits missed 35 targets, where they missed 28. Two overshot by over 3% where one did, and the worst by 5.2% where it was 3.5%.
