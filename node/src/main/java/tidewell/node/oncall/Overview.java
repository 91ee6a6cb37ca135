package tidewell.node.oncall;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The whole cluster, as gathered by one node.
 *
 * @param findings what needs a person
 * @param pools each as its coordinator sees it, or else the replica that is furthest on. A pool is missing if none of
 *     its replicas answered; a finding then names it.
 */
public record Overview(
        int node, long wallUs, List<Finding> findings, List<Finding> advice, List<Member> nodes, List<PoolView> pools) {
    public Overview {
        advice = Objects.requireNonNullElse(advice, List.of());
    }

    /**
     * A node of the cluster.
     *
     * @param status null if it did not answer; its pools and findings are left out here
     */
    public record Member(
            int node,
            String http,
            int replicates,
            int coordinates,
            @Nullable NodeStatus status) {}
}
