package tidewell.checker;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tidewell.checker.UnitHistory.Command;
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
    private long recordedSum;
    private long recordedRows;
    private long settledSum;
    private long settledRows;
    /** A unit's number in the high half, and its setpoint in the low. */
    private final List<Long> sentWithoutDelivery = new ArrayList<>();

    private final List<Long> settledWithoutDelivery = new ArrayList<>();

    void add(int unit, UnitHistory.Rows rows) {
        List<Long> sent = rows.commands().stream()
                .map(Command::setpointWatts)
                .map(watts -> command(unit, watts))
                .distinct()
                .toList();
        boolean recorded = !rows.recorded().isEmpty();
        for (Delivery delivery : Set.copyOf(rows.recorded())) {
            recordedSum += hash(sent.isEmpty() ? command(unit, 0) : sent.getFirst(), delivery);
            recordedRows++;
        }
        sent.stream().skip(recorded ? 1 : 0).forEach(sentWithoutDelivery::add);
        for (Settled row : rows.settled()) {
            if (row.delivery().isBlank()) {
                settledWithoutDelivery.add(command(unit, row.setpointWatts()));
            } else {
                settledSum += hash(command(unit, row.setpointWatts()), row.delivery());
                settledRows++;
            }
        }
    }

    void add(RevisionDigest other) {
        recordedSum += other.recordedSum;
        recordedRows += other.recordedRows;
        settledSum += other.settledSum;
        settledRows += other.settledRows;
        sentWithoutDelivery.addAll(other.sentWithoutDelivery);
        settledWithoutDelivery.addAll(other.settledWithoutDelivery);
    }

    /** Call once both sides are whole. */
    void check(Drill drill, String pool, Revision revision, Findings findings) {
        if (recordedSum != settledSum || recordedRows != settledRows) {
            findings.breach(
                    Promise.SETTLED,
                    revision.of(pool) + ": the units' " + recordedRows + " delivery records are not the settlement's "
                            + settledRows);
        }
        Set<Long> settled = new HashSet<>(settledWithoutDelivery);
        for (long command : sentWithoutDelivery) {
            if (!settled.contains(command)) {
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

    private static long hash(long command, Delivery delivery) {
        return Seeds.mix(Seeds.mix(Seeds.mix(command) ^ rounded(delivery.watts())) ^ rounded(delivery.inForceMillis()));
    }

    /** Unknown must not hash like zero. */
    private static long rounded(double value) {
        return Double.isNaN(value) ? Integer.MIN_VALUE : Math.round(value);
    }
}
