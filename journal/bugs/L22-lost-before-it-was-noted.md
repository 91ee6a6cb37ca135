# L22: A pool that lost every log just after its first target began anew

Found by: node seed 101923, and then a tester on real processes.

**Showed.** No loss was reported, and `seq` 1 and epoch 1 were accepted again with another power.

**Cause.** The catalog marked a log only after a poll had shown an epoch ([R6](R6-lost-pool.md)). No mark was read as no record. With no majority in the catalog, that could last for any time.

**Fix.** A new pool or shard takes no target until the catalog has stored its log's id, which is a hash of the public key that each founding draws. A blank log with another id is lost. See [the decision](../decisions/log-ids.md).

**Test.** `LostAtOnceTest`.

**Cost.** A new log is ready one round through the catalog later, and not while the catalog has no majority. A log that never had a target now counts as lost too, and needs `restore`.
