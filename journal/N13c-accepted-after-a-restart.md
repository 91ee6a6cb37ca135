# N13c: After a restart, a target that a shard never stored is `accepted` on a retry (open)

**Showed.** In seed 8000058 of the seeded pool with shards. A shard was down while a target stood, and the coordinator restarted and took the next. A node that had run all along forwarded the retry, and passed on `accepted`, marked `outdated`.
The checker excuses only a restarted node that answers itself.

**Cause.** Which epochs lack a shard's setpoints is known only to the processes that watched them. The log does not say.

**Why it is open.** No fix was built. To say `unknown` for every old epoch that a process has not watched would be sound, but would break the promise that a repeat of any of the last 2,048 targets gets its epoch.
To keep both, the pool's log and snapshot must say which epochs are not known to be stored, which changes their format.

**Harm.** The target itself is on a majority's disks, and the answer says that the pool does not follow it.

**Test.** `AcceptedWaitsForEveryShardTest.andAfterARestart`.
