# L16: Bytes of a failed sync were believed by the next process

Found by: the outside review of 0.4.0.

**Showed.** By reading. A process that died between a failed sync and cutting those bytes off left them in the cache, marked clean. Its successor read them, synced the file with no effect, and relied on them.

**Fix.** Every start writes the last log again, to a new file that replaces it. Earlier logs and snapshots were durable before that one was begun. The folders above were already synced at each start.

**Test.** `FailedSyncTest.whatAnEarlierProcessFailedToSyncIsNotBelievedUntilItIsWrittenAgain`.

**Cost.** A start writes each log's last file once more, usually under 32 MiB, and needs that much free space before the replica votes.
