# R70: `restore --pools` failed if a pool with shards was founded before the table came (fixed)

Found by: `RestoreTest`, once, on busy cores.

**Showed.** The restore ended with "the change is stored, but pools [p04] may not have it yet".

**Cause.** The table went before all records. A lost shard is silent, so its pool can confirm no change. The restore got through only by sending the table before that pool's logs were founded, when the catalog need not wait for it.

**Fix.** Shards get their records first, then the table goes, and then each pool's own log.

**Test.** `RestoreAfterAFailedTryTest`, which lets a first try end before its table.
