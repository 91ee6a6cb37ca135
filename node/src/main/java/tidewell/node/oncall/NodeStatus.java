package tidewell.node.oncall;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidewell.web.identity.Identity;

/**
 * One node, in its own words.
 *
 * @param processId differs after every start
 * @param version its release
 * @param ready every pool that it hosts is ready and whole
 * @param busyShare of its cores, in the last minute, or null in its first minutes
 * @param diskBytes null while the data folder has not been measured
 * @param links the MQTT clients that are connected
 * @param shedding the work that gives way, since the node is short of processor
 * @param shards the replicas of large pools' shards, each described like a pool
 */
public record NodeStatus(
        int node,
        String processId,
        String version,
        boolean ready,
        long wallUs,
        long uptimeS,
        double cpuS,
        @Nullable Double busyShare,
        long peakRssMb,
        @Nullable Long diskBytes,
        long diskFreeBytes,
        int links,
        List<String> shedding,
        List<PoolView> pools,
        List<PoolView> shards,
        List<Finding> findings) {
    public NodeStatus {
        shards = Objects.requireNonNullElse(shards, List.of());
    }

    /** An operator sees its own pools, and nothing of the cluster's troubles. */
    NodeStatus seenBy(Identity reader) {
        return reader.readsAllPools()
                ? this
                : with(
                        pools.stream()
                                .filter(view -> reader.mayRead(view.pool()))
                                .toList(),
                        List.of());
    }

    NodeStatus with(List<PoolView> somePools, List<Finding> someFindings) {
        return new NodeStatus(
                node,
                processId,
                version,
                ready,
                wallUs,
                uptimeS,
                cpuS,
                busyShare,
                peakRssMb,
                diskBytes,
                diskFreeBytes,
                links,
                shedding,
                somePools,
                List.of(),
                someFindings);
    }
}
