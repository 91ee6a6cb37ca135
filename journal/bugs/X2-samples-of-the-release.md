# X2: The stored sample of 0.4.0 was not the release's

Found by: the outside review of 0.4.0.

**How it showed.** `released/0.4.0.zip.zst` was written by 977ab2a, before keep-alives, segment 3 and manifest 4. No test opened what 8d23074 writes.

**Cause.** The sample was taken when the version was raised, and not when it was released.

**Fix.** `packaging/sample` had 8d23074 write two more: `0.4.0-final`, and `0.4.0-shards`, whose pool has awards and an energy schedule and was split as it ran.
Each has a data folder from a killed node, a backup, both exports and the digests of the release's own answers. `ReleasedDataTest` opens them.

The sample of 0.5.0 is made as `0.4.0-shards` was, and has counters in segments of format 4 and in unsealed entries. Make it again if a format changes before the release.

**What failed.** The test cut off `scheduled_kw` and `carried_on` as newer columns, although the release has them.

**Cost.** Two more samples in the repository, which `ReleasedDataTest` opens.
