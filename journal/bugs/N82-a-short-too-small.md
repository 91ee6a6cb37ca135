# N82: A `short` was too small beside a cut or a lost shard

Found by: the market's world, seeds 50919 and 3096.

**Showed.** One stated 1.7 kW where 4.4 lacked, and the other 149 for 189.

**Causes.** A cut to the award of under two bands was left out of the size. And a lost shard counted with all that its units had been told, also those that had tripped.
[N61](N61-the-short-of-a-dark-pool.md) had hidden that in a pool that lacks over half of its target.

**Fix.** The cut counts unless the award is about to grow. A lost shard counts with no more than it last had available.

**Tests.** `UnfollowedPartTest`, and `StandingShortfallTest`. Its first case is the scene of seed 3096, and fails on 0.6.0. Its second failed until this fix.
