# N13c: After a restart, a target that a shard never stored was `accepted` on a retry

Found by: the seeded pool with shards, seed 8000058.

**Showed.** A shard was down while a target stood, and the coordinator restarted and took the next. A retry was answered `accepted`, marked `outdated`.

**Cause.** Which epochs lacked a shard's setpoints was known only to the processes that watched them. One that knew nothing took an epoch to be stored.

**Fix.** `accepted` needs word that the epoch is stored. The pool's next revision lists such epochs (`stored_epochs`), and the snapshot keeps the fact with each recent target.
Without that word, the retry of a target that is no longer followed is `unknown`.

**Tests.** `AcceptedWaitsForEveryShardTest.andAfterARestart`, and `butOneThatAllShardsStoredStillGetsItsEpochThen`. The seeded runs no longer excuse a restarted node, or a late answer.

**Not chosen.** `unknown` for every old epoch that a process has not watched needs no field, but a restart would cost every repeat its epoch.

**Cost.** A few bytes for each target. With shards, the retry of a replaced target is `unknown` if 0.4.0 took it and no newer replica watched,
or if every replica crashed in the fifth of a second after its answer.
