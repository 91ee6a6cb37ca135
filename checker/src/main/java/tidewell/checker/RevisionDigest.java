package tidewell.checker;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tidewell.checker.UnitHistory.Delivery;
import tidewell.checker.UnitHistory.Settled;
import tidewell.scenario.Seeds;

/**
 * Promise 4 for one revision, when the units' tables and the settlement cannot be brought together.
 *
 * <p>Rows with a delivery must be the same set on both sides, so each side sums their hashes. Rows without one need
 * only be a subset of the settlement's, which no sum can show. They are few, and are listed.
 */
final class RevisionDigest {
    private Sums recorded = Sums.NONE;
    private Sums settled = Sums.NONE;
    /** A record with no command has no setpoint to hash. That is a doubt about the history, and not a breach. */
    private boolean setpointUnknown;
    /** A unit's number in the high half, and its setpoint in the low. */
    private final List<Long> sentWithoutDelivery = new ArrayList<>();

    private final List<Long> settledWithoutDelivery = new ArrayList<>();

    private record Sums(long rows, long deliveries, long setpoints) {
        static final Sums NONE = new Sums(0, 0, 0);

        static Sums of(int unit, long command, Delivery delivery) {
            long hash = Seeds.mix(
                    Seeds.mix(Seeds.mix(unit) ^ rounded(delivery.watts())) ^ rounded(delivery.inForceMillis()));
            return new Sums(1, hash, Seeds.mix(command));
        }

        Sums plus(Sums other) {
            return new Sums(rows + other.rows, deliveries + other.deliveries, setpoints + other.setpoints);
        }
    }

    void add(int unit, UnitHistory.Rows rows) {
        List<Long> sent = rows.commands().stream()
                .map(copy -> command(unit, copy.setpointWatts()))
                .distinct()
                .toList();
        for (Delivery delivery : Set.copyOf(rows.recorded())) {
            setpointUnknown |= sent.isEmpty();
            recorded = recorded.plus(Sums.of(unit, sent.isEmpty() ? 0 : sent.getFirst(), delivery));
        }
        sent.stream().skip(rows.recorded().isEmpty() ? 0 : 1).forEach(sentWithoutDelivery::add);
        for (Settled row : rows.settled()) {
            if (row.delivery().isBlank()) {
                settledWithoutDelivery.add(command(unit, row.setpointWatts()));
            } else {
                settled = settled.plus(Sums.of(unit, command(unit, row.setpointWatts()), row.delivery()));
            }
        }
    }

    void add(RevisionDigest other) {
        recorded = recorded.plus(other.recorded);
        settled = settled.plus(other.settled);
        setpointUnknown |= other.setpointUnknown;
        sentWithoutDelivery.addAll(other.sentWithoutDelivery);
        settledWithoutDelivery.addAll(other.settledWithoutDelivery);
    }

    /** Call once both sides are whole. */
    void check(Drill drill, String pool, Revision revision, Findings findings) {
        if (recorded.deliveries != settled.deliveries) {
            findings.breach(
                    Promise.SETTLED,
                    revision.of(pool) + ": the units' " + recorded.rows + " delivery records are not the settlement's "
                            + settled.rows);
        } else if (recorded.setpoints != settled.setpoints && !setpointUnknown) {
            findings.breach(Promise.SETTLED, revision.of(pool) + ": a command is settled with another setpoint");
        }
        Set<Long> listed = new HashSet<>(settledWithoutDelivery);
        for (long command : sentWithoutDelivery) {
            if (!listed.contains(command)) {
                String unit =
                        drill.units.get((int) (command >>> 32)).nameplate().unit();
                findings.breach(
                        Promise.SETTLED, revision.of(unit) + ": command is not in the settlement as it was sent");
            }
        }
    }

    private static long command(int unit, double setpointWatts) {
        return (long) unit << 32 | (rounded(setpointWatts) & 0xFFFF_FFFFL);
    }

    /** Unknown must not hash like zero. */
    private static long rounded(double value) {
        return Double.isNaN(value) ? Integer.MIN_VALUE : Math.round(value);
    }
}
