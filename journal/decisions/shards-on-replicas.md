# Shards live on the replicas, and all their holders are active

## The problem

The first plan gave each shard an owner and a quiet standby on any nodes. The coordinator would send slices to owners after the
commit, collect unit states and delivery records from them, and hand a shard over with a new revision. Writing out that protocol
showed four paths beside the log (slices, states, records, acknowledgements), each needing its own retry rule and its own story
for a change of coordinator. It also put a failure detector on the way to the batteries: a dead owner costs a third of a pool its
commands for as long as detection takes.

## Options

These were compared on paper, by counting messages at 60,000 units. Only the last was built.

| | owner and quiet standby | owner, and a hedged slice to the standby | all holders active, on the replicas |
| --- | --- | --- | --- |
| commands delayed when a holder dies | detection (3 summaries, 300 ms) and a commit | about 100 ms | none |
| a holder with a slow disk, or one unit's broken socket | not covered | not covered | covered by the other copy |
| paths beside the log | 4 | 5 | 1 (summaries) |
| what a maker's agent must know | who the owner is, and when to switch | the same | send to all, take the first copy |
| reports read from sockets each second | 150,000 | 150,000 | 240,000 |
| largest pool | any | any | what its replicas can hold |

A holder that is a replica gets the committed entry from Raft, so there is no slice. It sees delivery records commit, so there is
no acknowledgement from the coordinator. It has the roster, so it can admit units itself. What is left is one message, the summary,
which carries the holder's clock for the fence and the report bytes just as they came.

Relaying to *every* replica, not only the coordinator, costs 2.7 parses of each report beyond the holders' own. It buys a successor
whose planner is already warm: learned responses, dead-reckoned charge and frozen-report evidence all survive a failover without
being written to the log.

## What changed in the fence

The plan said that a successor never sends an inherited entry. Here a holder does send an old-term entry that commits late, if its
echo is still inside the window. That is safe for the same reason as any old command: the successor received the entry after the
echo was read, and waits a window from then.

## Records need one number for each unit

Keying records by (unit, epoch, revision) suggests a set of seen keys that grows for ever. But a unit closes records in order, so if
every report starts at the oldest unacknowledged record, then a single mark for each unit makes storage exactly-once, and a receipt
is cumulative. Anything dropped for lack of room is simply repeated. The price is that each record travels in about three reports.

## Wrong guesses

- A follower could answer a retry from its own state, we thought, since a committed target stays committed. But a node that is cut
  off one way still hears commits, and would then say `accepted` from the minority side. Only the coordinator answers, and for a
  repeat it first confirms that it still leads.
- A replica that wakes from a pause finds deadlines long past. Sending their notices would have warned about two delivered targets in
  every pool for each pause, which alone is over the 2% budget for needless notices. It now waits for the coordinator's verdicts, and
  speaks only if it becomes the coordinator and nobody has judged them.
- A target read back from disk looked usable after a restart. Its age is unknown without trusting the wall clock, so it is not followed.

## The cost

A pool's links must fit on its replicas: each holds two thirds of them with three replicas. Cloud links are few, so the limit is
direct sockets. A pool that outgrows it needs more replicas, or holders that are Raft learners.
