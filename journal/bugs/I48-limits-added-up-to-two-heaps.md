# I48: Clients' limits added up to two heaps

Found by: a test of each role at every limit at once, after a lead of a tester of the fix of [I23](I23-one-maker-fills-the-heap.md).

**Showed.** On a real node with 256 MB that trusted a maker's authority for devices. 14,560 links, strangers and unfinished requests, each within its limit, left 249 MB in use. Uploads then ended the node.
With the cluster's own authority alone the same load left 151 MB, and the other pool met all of its 151 targets.

**Cause.** Each kind of client had its own share of the heap, and nothing bounded their sum. And beside another authority links use the JDK's TLS, which takes 9 kB of heap for a link where the native one takes 5, and up to 22 kB for a stranger.

**Fix.** `ClientHeap` bounds the sum, and keeps a small share for each kind. A link with the JDK's TLS takes two places, and its strangers have a 16th of the heap. Large `Hello`s of pools with shards had a queue of 64 MiB whatever the heap, in the order of their coming. They now wait in an `Inbox`, by identity.

**Not chosen.** Cutting each share until all fit: a node with few links could then take only a quarter of today's upload.

**Cost.** Beside such an authority, 100,000 links need 3.6 GB of heap. On a node whose links fill their places, large uploads and third queries get 503.

**Test.** `EveryLimitTest`, on a real node, `ClientHeapTest` and `LargeHellosTest`. Queries of a large record are only in the second.
