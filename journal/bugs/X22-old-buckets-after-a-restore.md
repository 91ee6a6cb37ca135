# X22: A unit that missed a split stayed unheard after a restore

Found by: `WholeNodeTest`, seed 17, which breaks `RECOVERS`.

**How it showed.** A unit was cut off while its pool split from two shards into four. The cluster was lost and restored. Five minutes later the unit was still silent.

**Cause.** It said Hello to the empty nodes before the pool was back, and each sent an empty Welcome. It kept those links, and got no Welcome again.
So it went on reporting slot 3 in bucket 1 of its old two. `Switchboard` routes by that bucket, to a shard that does not own the slot. Nobody closes the link or tells it the layout.

**Fix.** A link that was greeted with no layout gets it with its first report after the node has one.

**Test.** `EarlyHelloTest`, on a real node, and that seed. Both fail without it.
