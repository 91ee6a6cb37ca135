# X8: Three checks of the audit failed a sound system

Found by: the audit, seeds 8704, 8706 and 8711.

| check | what showed | why the check was wrong | the check now |
| --- | --- | --- | --- |
| `3o` | Three `operator_silent` seemed false. | It dated a cut of `keep_target_ms` by its answer. Since [L19](L19-confirmed-and-not-followed.md) that comes after the pool has acted. Each notice lay between request and answer. | A notice is false if the target still stood by either dating. |
| `1h` | An epoch was carried on in a pool with no schedule or shard. | It did not know that [an overtaken target is taken up](N22-overtaken-by-nothing.md). Disks were slow, and the newer targets were not accepted. | That is a third reason, if the epoch before has the same `seq`, commanded nothing, is a second old, and a newer target had been sent. |
| `restated` | Statements differed by 114 commands. | A coordinator changed between the reads, and sent zeros to its pool at rest. So they were of two records. | If statements differ and the revisions show a new token, all is done again. The third try counts whatever happens. |

**Tests.** `audit/checks/test_statements.py` has the first two, each with cases that must still fail. The kept histories of 8704 and 8711 pass, and their doctored copies do not.

**Cost.** The mode `backups` can take some minutes longer.
