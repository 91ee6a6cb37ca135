# A second segment format that the first release can read

Four faults needed something that segments did not hold: evidence without owners' names, ratings to judge a record by, a change of owner
within a segment, and the heads of a pool's shards.

## Evidence without names

A unit's leaf hashes its owner's name before its rows, so nobody could check the rows without the name.

| option | why not, or why |
| --- | --- |
| Refuse the operator all evidence | Its checkpoints would prove nothing that it could check |
| A salted hash of the owner in the leaf | The cleanest. But a proof's `owner` would stop being a name, and a node of 0.3.0 would take the segments for damaged during an upgrade |
| Hand over SHA-256's inner state after the name | Works on old segments. It leaves the unit's name and its first two rows unchecked, and needs a hash function of our own in every verifier |
| **A second hash, of the rows alone, inside `Contents`** | Links, leaves and proofs stay as they were. Each row is hashed twice |

Old segments cannot gain a hash, so the pool signs one when it hands them out. That is weaker than the chain, and `verify` says so. The key must be that of a checkpoint the
reader kept: at first sight any valid signature seemed enough, but a forger can sign with a new key and add a checkpoint of their own.

The salt is in `Contents`, so an operator can test a guess of all owners together. That matters only for a pool with one or two owners. Closing it needs the second option.

## Upgrading in turn

Replicas build each segment on their own, and a majority must reach the same hash. The first idea was to build format 2, and fall back on hearing an old replica.
That can lose a segment: two replicas say that they hold it, the seal is proposed, and both then overwrite the file. So the cut names the format, and the
coordinator picks 2 only once a majority has announced it.

Three real nodes were upgraded in turn from 0.3.0 under targets. At each step all three gave the same rows, and 0.3.0 verified the final backup.

Hashes cover `Allocation`, `Notice` and `PoolSettings` as protobuf writes them again. New fields with higher numbers survive that on an old node. Removing a field
would move its bytes to the end, and every old segment would be called altered. The golden log has every field of 0.3.0 set for that reason.

## Golden files

A test already pinned the row coding by a hash, and `2b1e568` changed the coding and that hash together. Files that a release wrote cannot be mended so
easily. Segments from before that commit have sound checksums and the same version byte, so they can be told only by failing. Queries never checked
hashes, and could have given wrong rows. They now check each segment in coding 1 before they use it.

## Impossible records

They are judged when read, from ratings in the segment, so the record itself stays as it came and late records are judged too. The limit is both ratings together, since a
delivery is an offset from a baseline that may be at the other end. A watt-hour is allowed on top, or the last digit of a counter would condemn every short record.
A record that is too high but possible is still paid: nothing in the record can show it.

## A change of owner

Cutting a segment at each change would keep one owner to a leaf, but makes tiny segments, and needs a timer for a sale at midnight. A list in the ledger's state would
be missing from an old node's snapshot. So the unit itself carries its former owners, and the catalog sets the time.

## When sealing stops

zstd's loader throws an `Error`, and the archive's thread caught only exceptions. A fallback to Deflate would have been one more format, and could not read old segments.
The library is now unpacked into the archive's folder if the temporary one fails, and otherwise the node refuses to start. Whatever else stops sealing is seen by its effect, a cut that
stays open. Spilling entries to disk would fail on the full disk that is the likeliest cause, so the bound is to refuse targets.
