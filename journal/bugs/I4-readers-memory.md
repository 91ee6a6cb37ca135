# I4: Reads within the limits ended a node with OutOfMemoryError

Found by: the outside review of 0.4.0.

**How it showed.** 24 slow reads of one epoch of 21 MB, or of `settlement.parquet`, ended a node with a heap of 512 MiB.

**Cause.** An epoch was built whole in memory and copied whole into the socket's buffer, and 24 queries could be open whatever the heap.

**Fix.** An epoch is streamed, and no chunk is over 256 KiB. A query reserves what it will hold from a quarter of the heap (`ReadingRoom`), and an
identity must leave as much free as it holds. Other large answers, such as a page of units, are counted in the same way until they are read.

**Tests.** `EpochJsonTest`, `ReadingRoomTest`, `CrowdingTest.largeAnswersThatNobodyReadsAreLimitedAndSmallOnesStillGo`.

**Not taken.** Smaller row groups: an export is verified by making the same bytes again.

**Cost.** What a query holds is estimated, and not measured. On a small heap one identity's queries run one after another. Each query makes one more round to the majority.
An epoch whose segment turns out damaged after the first 256 KiB is cut short, like every other answer, and no longer gets a 503.
