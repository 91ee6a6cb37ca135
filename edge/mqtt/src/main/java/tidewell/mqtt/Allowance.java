package tidewell.mqtt;

import java.util.Optional;
import tidewell.web.identity.Role;

/**
 * What one connection may send. A burst covers what piles up in the network during a pause of the node.
 *
 * @param maxPools how many pools it may name
 */
public record Allowance(int maxPacketBytes, int packetsPerSecond, int burstPackets, int maxPools) {
    static final int MAX_CONNECT_BYTES = 8 << 10;

    public static final Allowance UNIT = new Allowance(16 << 10, 20, 500, 4);
    public static final Allowance CLOUD = new Allowance(4 << 20, 20_000, 200_000, 1_024);

    /** Empty for a role that speaks for no unit. */
    public static Optional<Allowance> of(Role role) {
        return switch (role) {
            case UNIT -> Optional.of(UNIT);
            case MAKER, LOCAL -> Optional.of(CLOUD);
            case NODE, ADMIN, OPERATOR, VIEWER, METRICS, ONCALL, DESK, FINANCE, BACKUP -> Optional.empty();
        };
    }
}
