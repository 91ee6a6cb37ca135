# P2: Shards delivered the same power twice

Found by: the outside review of 0.4.0.

**Showed.** On starved nodes the shards' shares summed to as much as 148% of the target. In the lab, a shard that came back from a pause of 3 s overshot by 12%.

**Causes.** One revision lowered a shard's share and raised the others', and nothing waited for the first to follow. A shard that had been lost for under 3 s got its whole share back in one step. Its substitutes were sent 250 ms ahead of its holds' nominal end, though holds end later than that.

**Fix.** Each shard says which shares it may still steer to (`SharesInForce`). `Sharing.grantable` lowers a share at once, and raises one only into power that no shard may be steering to, with half a band to spare. A shard that is back starts from the load that it still has. Substitutes come 250 ms after the nominal end.

**Tests.** `NoPowerIsCountedTwiceTest`, and the paused shard of `CloudOutageOvershootTest`. Ten pauses of 1.7 to 5 s in the lab, on ten seeds, had no overshoot and missed no target; before, two of three tried overshot by 12 to 17%.

**Tried.** The first part alone left the paused shard at 12%.

**Cost.** A move of load takes one more round, about 0.2 s, and errs toward too little. If a new target moves more than one and a half bands between shards, its revision 0 does not sum to it, and it gets an `unconfirmed`. A lost shard is covered 0.5 s later. A shard of 0.4.0 says nothing, and is not waited for.

**On starved nodes,** in two runs of five shards, the shares summed to 100% at most, and power overshot by 0.1%.

**Not shown.** The one overshoot of 12% in an audit's split, 14 s after a handover, was not reproduced. It fits the first cause.

**In a split,** a pool of real units overshot by up to 7% in a few runs of a hundred. There were two causes.

| cause | fix |
| --- | --- |
| The parent cancelled slow units by quick ones as its share fell, and was released with both. | A log that is being split [keeps no opposed load](../decisions/a-bound-on-opposed-loads.md). |
| Drained units were replaced in the revision that stopped them. A large one that stopped late put the pool over. | What a dismissed unit had beyond 0.45 of a band is replaced only by the next forecast. |

Holding back 30% of every dismissed load, or steering short by the largest, missed more targets of an ordinary split than `ShardedPoolTest` allows. Test: `evenAsWholeUnitsAreReplaced`.
