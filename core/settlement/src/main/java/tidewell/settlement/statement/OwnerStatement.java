package tidewell.settlement.statement;

import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import tidewell.input.InputException;
import tidewell.input.TableWriter;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;
import tidewell.settlement.query.Availability;
import tidewell.settlement.query.Part;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Scanner;
import tidewell.settlement.query.Selection;
import tidewell.settlement.query.Slice;
import tidewell.settlement.segment.Block;
import tidewell.settlement.wire.RollCall;

/** The owners' statement: a row for each quarter-hour and each owner whose units had a command or were available in it. */
public final class OwnerStatement {
    private static final String HEADER = "pool,quarter,start,owner,requested_up_kwh,requested_down_kwh,"
            + "delivered_up_kwh,delivered_down_kwh,requested_s,in_band_s,shortfall_kwh,commands,without_record,"
            + "estimated_up_kwh,estimated_down_kwh,impossible_records,time_in_doubt,metered_up_kwh,metered_down_kwh,available_kw_h,"
            + "scheduled_up_kwh,scheduled_down_kwh";

    private static final int MINUTE_MILLIS = 60_000;

    /** Times are summed over the owner's units. */
    private static final class Account {
        final Energy requested = new Energy();
        final Energy delivered = new Energy();
        final Energy metered = new Energy();
        final Energy scheduled = new Energy();
        long requestedMillis;
        long inBandMillis;
        double shortWattMillis;
        long commands;
        long withoutRecord;
        long impossible;
        long timeInDoubt;
        double availableWattMillis;

        void deliver(long wattMillis, double scheduledShare) {
            long scheduledWattMillis = Math.round(wattMillis * scheduledShare);
            scheduled.add(scheduledWattMillis);
            delivered.add(wattMillis - scheduledWattMillis);
        }
    }

    private final Map<String, Account> accounts = new HashMap<>();
    private final FleetPower fleet = new FleetPower((_, _) -> {});
    private final Optional<String> onlyOwner;

    private OwnerStatement(Optional<String> onlyOwner) {
        this.onlyOwner = onlyOwner;
    }

    /** A quarter-hour is read at a time, so that a pool with many owners does not fill the memory. */
    public static void write(Scanner scanner, Quarters quarters, Optional<String> onlyOwner, OutputStream out)
            throws IOException {
        TableWriter table = TableWriter.to(out, HEADER);
        var statement = new OwnerStatement(onlyOwner);
        for (int quarter = 0; quarter < quarters.count(); quarter++) {
            long fromMicros = quarters.fromMicros() + quarter * Quarters.MICROS;
            Scan scan = scanner.scan(Selection.period(fromMicros, fromMicros + Quarters.MICROS));
            statement.accounts.clear();
            scan.slices(part -> statement.begin(part, part.selected()));
            statement.fleet.finish();
            scan.availability(statement::addAvailable);
            String label = quarters.label(quarter);
            for (var entry : new TreeMap<>(statement.accounts).entrySet()) {
                if (entry.getValue().commands > 0 || entry.getValue().availableWattMillis > 0) {
                    write(
                            entry.getValue(),
                            table.text(scan.pool())
                                    .whole(quarter + 1L)
                                    .text(label)
                                    .text(entry.getKey()));
                }
            }
        }
        table.flush();
    }

    private static void write(Account account, TableWriter table) {
        account.requested.write(table);
        account.delivered.write(table);
        table.number((double) account.requestedMillis / 1_000).number((double) account.inBandMillis / 1_000);
        table.number(Energy.kwh(account.shortWattMillis))
                .whole(account.commands)
                .whole(account.withoutRecord);
        // As in the pool's statement.
        new Energy().write(table);
        table.whole(account.impossible).whole(account.timeInDoubt);
        account.metered.write(table);
        table.number(Energy.kwh(account.availableWattMillis));
        account.scheduled.write(table);
        table.endRow();
    }

    private Scan.Visitor<Slice> begin(Part part, boolean[] selected) throws IOException {
        if (part.segment().withholdsOwners()) {
            throw new InputException(
                    "these segments were fetched without their owners: fetch them with a viewer or admin identity");
        }
        PoolSettings settings = part.segment().contents().getSettings();
        var band = new Band(
                settings.getBandPct() / 100,
                Pools.bandWatts(settings, 0) / Math.max(1, part.segment().units()));
        return slice -> {
            slice.dropImpossible();
            var wanted = new BitSet();
            for (int unit = 0; unit < slice.block().units(); unit++) {
                for (int row = slice.block().starts()[unit]; row < slice.block().starts()[unit + 1]; row++) {
                    Optional<Account> account = account(slice, unit, row, selected);
                    if (account.isPresent()) {
                        add(account.get(), slice, unit, row, band);
                        wanted.set(unit);
                    }
                }
            }
            fleet.add(
                    slice,
                    unit -> wanted.get(unit) && fleet.concernsAFall(slice, unit),
                    (unit, row) -> account(slice, unit, row, selected)
                            .<LongConsumer>map(account -> {
                                double share = scheduledShare(slice, row);
                                return wattMillis -> account.deliver(wattMillis, share);
                            })
                            .orElse(_ -> {}));
        };
    }

    private Optional<Account> account(Slice slice, int unit, int row, boolean[] selected) {
        if (!selected[slice.block().revision()[row]]) {
            return Optional.empty();
        }
        return account(slice.owner(unit, row));
    }

    private static double scheduledShare(Slice slice, int row) {
        return ScheduledPower.shareOf(
                slice.revisions().all().get(slice.block().revision()[row]).getAllocation());
    }

    /** The mean of its two limits, for a minute. */
    private void addAvailable(Availability.Row row, int spanWatts) {
        if (row.state() == RollCall.State.AVAILABLE) {
            long bothWatts = Integer.toUnsignedLong(row.call().getDischargeLimitW(row.slot()))
                    + Integer.toUnsignedLong(row.call().getChargeLimitW(row.slot()));
            account(row.owner())
                    .ifPresent(account ->
                            account.availableWattMillis += (double) Math.min(bothWatts, spanWatts) / 2 * MINUTE_MILLIS);
        }
    }

    private Optional<Account> account(String owner) {
        return onlyOwner.isEmpty() || onlyOwner.get().equals(owner)
                ? Optional.of(accounts.computeIfAbsent(owner, _ -> new Account()))
                : Optional.empty();
    }

    /** The pool's band, with its floor shared equally among the units. */
    private record Band(double share, double floorWatts) {
        Corridor between(int oneWatts, int otherWatts) {
            double low = Math.min(oneWatts, otherWatts);
            double high = Math.max(oneWatts, otherWatts);
            return new Corridor(
                    low - Math.max(floorWatts, share * Math.abs(low)),
                    high + Math.max(floorWatts, share * Math.abs(high)));
        }
    }

    private static void add(Account account, Slice slice, int unit, int row, Band band) {
        Block block = slice.block();
        int first = block.starts()[unit];
        account.commands++;
        account.timeInDoubt += slice.revisions().timeInDoubt(block.revision()[row]) ? 1 : 0;
        if (slice.impossible(row).isPresent()) {
            account.impossible++;
        } else if (block.report()[row] == Block.NO_RECORD) {
            account.withoutRecord++;
        }
        int watts = block.deliveredWatts()[row];
        long millis = Integer.toUnsignedLong(block.inForceMillis()[row]);
        Corridor corridor = band.between(block.setpointWatts()[Math.max(first, row - 1)], block.setpointWatts()[row]);
        double scheduledShare = scheduledShare(slice, row);
        account.requested.add(Math.round(block.setpointWatts()[row] * millis * (1 - scheduledShare)));
        account.deliver(watts * millis, scheduledShare);
        account.metered.add(watts * millis);
        account.requestedMillis += millis;
        account.inBandMillis += corridor.contains(watts) ? millis : 0;
        account.shortWattMillis += corridor.shortWatts(watts) * (double) millis;
    }
}
