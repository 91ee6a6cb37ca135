# P2b: Shards kept shares that cancelled each other

Found by: a developer, while fixing or checking related bugs.

**Showed.** A shard was paused as its pool wound down. Once back it kept a share of -93 kW, and the others +93 kW between them, until the pool rested.

**Cause.** The others had been set against what the lost shard still delivered. The shares summed to the target of zero, so they were never drawn up again.

**Fix.** Shares that cancel each other among the shards in touch count as misplaced.

**Test.** `StrayPowerTest.aShardThatComesBackDuringTheRampKeepsNoLoad`.

**Cost.** None was seen. With two of five shards paused for 3 s just after a jump, six ideal runs missed 16 targets with it and without, and six real ones 24 and 23.
