# What the log assumes of MicroRaft and of the file system

The simulation runs the real Raft code on a model of a disk, so it cannot find a wrong belief about real files, nor a case that its
faults never draw. The replication code was therefore read against what it rests on.

## MicroRaft 0.9

Read in its sources jar: `RaftNodeImpl` (commit, apply, snapshots, queries, start, termination), the quorums in `RaftState`, `LeaderState`,
`FollowerState`, `QueryState`, `RaftLog`, `SnapshotChunkCollector`, every message handler, and the tasks for replication, heartbeats, elections,
queries and handover.

| we assumed | the source says | now |
| --- | --- | --- |
| A commit takes a majority. | `logReplicationQuorumSize` is one less for 4 or 6 voters. It also serves reads and stepping down. | Such a roster gets one more voter, who never answers. |
| A leader counts its own copy only when we say so. | `toSingletonLeader` runs its flush task itself, so a sole voter commits its first entry unsynced. | It does not lead until that entry is on disk. |
| An exception of the state machine stops the replica. | Tasks catch and log everything, and entries are applied inside one just before a snapshot. | It is thrown again after the step. |
| Only a count can trigger snapshots. | `RaftLog.setSnapshot` is public, and the library skips an index that has a snapshot already. | We take them all, by count and by bytes. |
| A leader with no majority steps down. | `quorumResponseTimestamp` counts learners too. | We count, and voters only. |
| A node that fails stops leading. | If its store throws, it terminates, keeps its role and tells no caller. Our own heartbeats would have kept it in office. | The step throws. |
| A follower answers every snapshot offer. | Not one below its commit index. | Its answer to the next heartbeat closes the request. |

These held:

- A vote is stored before its answer is sent, and only voters' votes and confirmations of a read count.
- Replies of an earlier term count for nothing.
- Pieces of snapshots from two terms are never mixed, and a snapshot that matches the log keeps the entries after it.
- A read waits for a commit in the leader's own term, joins only a round that starts after it, and the waiting reads are bounded.
- A batch holds at most one roster that is not committed, so it is enough that a follower adopts the first.

For the quorum, holding back acknowledgements until a majority had given them would have needed the same for reads and for stepping down.
Never having four voters would need joint consensus, which the library lacks. The idle voter changes no stored or sent byte, and
it makes 4 and 6 replicas safe as lasting sizes too.

The byte limit is 32 MiB, or the last snapshot's size if that is more. A fixed limit would have a large pool write its whole state
again for every few entries.

## Files

Read: Linux's `fsync(2)`.

| we assumed | the page says, or what follows from it | now |
| --- | --- | --- |
| A sync on a fresh descriptor reports a failed write-back. | Errors go to the descriptors that were open when the error was recorded. We closed the file between write and sync. | One descriptor does both. |
| What a restarted node reads, and then syncs, is durable. | Not if an earlier sync of those bytes failed: nothing promises that they are still dirty. | A failed sync cuts them off at once. A retry already wrote them all again. |
| Recovery may sync again what it could not sync. | The second sync succeeds and writes nothing. On ext4 a committed entry was lost this way, below. | After a failure it writes a copy from memory, and renames that. |
| So may a folder be synced again. | The same holds, and a name cannot be written again. | No sync of a folder is believed until a restart. |
| A folder that exists has a durable name. | Only after its parent is synced. Whoever made it may have died first. | The parents are synced with each process's first file. |
| A file that grew before its content came is blank from a record's start. | Content arrives by sectors, so the zeros can begin inside a record. That was taken for damage, and a damaged majority elects nobody. | It is a torn write. |
| `fdatasync` covers a file's length, and a new name needs its folder synced. | Both are so. | |

A job that threw `UncheckedIOException`, as a listing can, also left its disk lane busy for ever with no alarm. It is now retried.

Writing a copy at every start would need no failure to be seen, but would add up to 32 MiB for each group to every restart.

### Against the kernel

`MountedDiskTest` mounts a tmpfs of 32 MB, and on it a sparse image with ext4. With the tmpfs full, writes to the image's file system
succeed and their write-back fails. A new mount then shows what the device holds. It needs root, so it runs only when asked for:

```sh
./tidewell test -pl replication -am -Dtest=MountedDiskTest -Dmounts=true -Dsurefire.failIfNoSpecifiedTests=false
```

| case | with a sync simply tried again in recovery | now |
| --- | --- | --- |
| no space while running, or at a start | commits nothing, and goes on once there is space | the same |
| an append's sync fails | written again, and whole on the device | the same |
| a process dies before its sync, and its successor's sync fails | **the entry is committed, and the device does not have it** | whole on the device |

`FailedSyncTest` has the failed syncs with a stand-in for the call, and always runs. A folder's sync was made to fail only there. XFS was not tried.

### Still assumed

- Writing the end of a sector does not harm its beginning, and a last write leaves no hole before its end. Otherwise recovery reports damage.
- After a failed sync, the process lives to cut those bytes off. If it dies just then, and the machine does not, its successor believes them.
  The same goes for a name after a restart. That replica may later have lost state, which the restart rule allows of a minority.

## A sole founder with an empty disk

From the inside it cannot be told from a first start.

| option | |
| --- | --- |
| A flag or command for the first start | Airtight, but every documented way to start one node would stop working. |
| A marker outside the data folder | It is lost with the machine, and the config's folder is often read-only. |
| **Listen for 2 s, and mark each founding** | Running members call within that time. If none can, the second founding is empty, holds no pool, and cannot merge with the first. |

Without the mark, both logs start at term 1 and index 1, and Raft takes them for the same. That merge was seen in the first run of the test, when
the mark had not reached the disk before the founder lost power. That is how the sole voter's early commit above was found.
