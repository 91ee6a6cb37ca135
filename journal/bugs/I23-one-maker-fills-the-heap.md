# I23: One maker filled a node's heap, within every limit

Found by: a tester of the clients and connectors.

**Showed.** On a real node with 512 MB. A maker's links each named 1,024 pools, and the node ran out of memory after about 575.

**Cause.** A link was counted as 9 KiB, whatever was kept for it. Reading showed more of the kind: a link's entry in each shard, its buffer of commands, the slots that a bridge invents, its client id, and certificates that it shows without need.

**Fix.** All that is charged to the link's identity (`Accounts`), and a link that finds no room is closed. A bridge keeps nothing for a pool that does not exist, so one device cannot use up its pools. Certificates have a limit.

**Tried.** Keeping nothing for unknown pools on any link is not enough, since a cluster can have a thousand real ones.

**Cost.** A maker needs 24 kB of a node's heap for each pool on each of its links.

**Test.** `CrowdingTest` of the MQTT module, `LinkTlsTest`, `RestoredSlotsTest`.
