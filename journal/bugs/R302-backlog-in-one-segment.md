# R302: A backlog of late records had no budget

Found by: reading, in the sweep of 0.8.0 (a lead of limits). The largest backlog there took nodes with 933 MB of heap to 1.3 GB of memory. None ended.

**Cause.** A cut ends at a revision, so all records that arrive between two revisions go into one segment, which is built in memory. In a pool at rest that is the whole backlog. The bound on unsealed entries refused targets, but not records.

**Fix.** The log takes no more records while those since the last revision would fill a segment, while its unsealed entries are over half of their bound, or while targets are refused for a seal that is overdue. Units repeat what has no receipt.

The first form also held records back whenever the node's unsealed entries passed a quarter of its heap. A tester showed that 36 small pools do so in plain use, before their first seal. The waiting records then ended the node. That part is undone.

**Test.** `BacklogTest`, whose second case has that regression. It was written after the fix, since it needs the new question to the ledger.

**Cost.** A pool at rest stores one segment's worth in about 13 s: by arithmetic 20,000 records a second in a small pool, and more from 16,000 units on. That was not measured on real processes.
