package tidewell.dispatch.lead;

import tidewell.protocol.log.Allocation;

/** Decides a log's revisions for one term: a pool's by the operator's targets, and a shard's by its pool's grants. */
public sealed interface Leader permits Coordinator, ShardLeader {
    void tick();

    /** One of this term's allocations is committed. */
    void committed(Allocation allocation);

    void resign();
}
