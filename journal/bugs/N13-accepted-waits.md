# N13: `accepted` came before a shard had stored its setpoints

Found by: the outside review of 0.4.0.

**Showed.** With slow disks in one shard, `accepted` came after 1.6 s, or after 64 ms for a target beyond the pool.

**Cause.** Any logged warning of the epoch released the answer, and an epoch that was no longer recent was not waited for.

**Fix.** `Acceptance` answers only when, in revision 0 or the newest revision, every shard that has a share has committed setpoints of the epoch. Until then it says `unknown`, within 2.8 s. A target that a newer one replaces first stays `unknown`. A shard's new leader tells of its epoch again, so that a retry finds it.

**Tests.** `AcceptedWaitsForEveryShardTest`. The seeded runs no longer take a notice for an excuse.

**Tried.** Answering such a replaced target `accepted` as `outdated`. A seeded run rightly called that a breach.

**Found later.** A replica that had restarted knew nothing of the shards of an old epoch: [N13c](N13c-accepted-after-a-restart.md).

**Cost.** While a shard is silent and not yet lost, an answer is late or `unknown`.
