package tidewell.checker;

import java.util.List;
import java.util.function.Consumer;
import tidewell.checker.UnitHistory.Delivery;
import tidewell.checker.UnitHistory.Rows;
import tidewell.checker.UnitHistory.Settled;

/** Promise 4, for one unit at a time. */
final class SettlementCheck {
    /** The settlement may round to whole watts and milliseconds. */
    private static final double ROUNDING = 0.5;

    private SettlementCheck() {}

    static void check(UnitHistory history, Summary into) {
        history.revisions().forEach((revision, rows) -> {
            Consumer<String> breach =
                    what -> into.findings.breach(Promise.SETTLED, revision.of(history.name()) + ": " + what);
            for (int copy = 1; copy < rows.settled().size(); copy++) {
                breach.accept("settled twice");
            }
            compare(rows, breach);
            if (revision.number() == 0 && !rows.settled().isEmpty()) {
                into.pool(history.pool()).epochsWithFirstCommands.add(revision.epoch());
            }
        });
    }

    /** A settled command that no unit saw is allowed, but not with a delivery in it. */
    private static void compare(Rows rows, Consumer<String> breach) {
        List<Settled> settled = rows.settled();
        if (settled.isEmpty()) {
            if (!rows.commands().isEmpty()) {
                breach.accept("command is not in the settlement");
            }
            if (!rows.recorded().isEmpty()) {
                breach.accept("delivery record is not in the settlement");
            }
            return;
        }
        Settled row = settled.getFirst();
        if (!rows.commands().stream().allMatch(command -> same(command.setpointWatts(), row.setpointWatts()))) {
            breach.accept("command is settled with other values, or none");
        }
        if (!rows.recorded().stream().allMatch(delivery -> same(delivery, row.delivery()))) {
            breach.accept("delivery record is settled with other values, or none");
        }
        for (Settled each : settled) {
            if (rows.recorded().isEmpty()
                    && !each.delivery().isBlank()
                    && rows.interrupted().stream().noneMatch(reported -> same(reported, each.delivery()))) {
                breach.accept("settled with a delivery that no unit recorded");
            }
        }
    }

    private static boolean same(Delivery one, Delivery other) {
        return same(one.watts(), other.watts()) && same(one.inForceMillis(), other.inForceMillis());
    }

    private static boolean same(double one, double other) {
        return Math.abs(one - other) <= ROUNDING;
    }
}
