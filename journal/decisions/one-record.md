# One record over many chains

Each shard seals a chain of its own, on nodes that need not hold its pool. Readers must still see one record.

## Who gathers

| option | why not, or why |
| --- | --- |
| Copy every shard's segments to the pool's replicas | Three nodes would store a record that needs sixty |
| The client asks each shard | Every `curl` and every operator's program would have to know of shards |
| Each shard's node answers its part, and the parts are merged | Least traffic. But each of ten documents needs a merge of its own, and Parquet and the statements cannot be joined from finished parts |
| **The pool's node reads the shards' chains, a segment at a time** | One implementation of every document. A chain on another node is one more `Chain` |

Only the last was built. Its price is that one node decodes the whole period, and fetches each shard's unsealed entries. `export` and `backup` move that work to the client, as before.
The routes between nodes wait for no turn: two nodes that each held their last turn would wait for each other.

## One checkpoint

A list of 47 numbers would have had to replace `as_of`, in URLs and in issued statements. Instead the pool's chain notes the shards' heads in a segment, when someone asks for a
checkpoint or a seal. The checkpoint's tree joins the chains' trees, so a proof's path is just longer, and the unchanged outside script verifies it.

The heads were first to be only in the segment's contents. An export has no contents between its period and the head, so a checkpoint that was kept
from that stretch could not have been tied to any shard. The checkpoint therefore lists them too.

On five real nodes, a pool of 900 units was backed up with three shards, and again after those were split into six. Each time every disk was wiped and the backup restored: the
rows and the roster were the same, and the first checkpoint still held. The gathering has not been timed on a large pool.

A pool that has had no target notes nothing. Otherwise a restore that is run again would find a record, made by its own question, and refuse.
