package tidewell.settlement.statement;

import java.io.IOException;
import java.io.OutputStream;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import tidewell.common.TableWriter;
import tidewell.settlement.query.Outcome;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Scanner;
import tidewell.settlement.query.Selection;
import tidewell.settlement.query.Slice;

/** The energy that units gave beyond their baselines in each step of a day, by the rules of the owners' statement. */
public final class EnergyTable {
    private static final class Account extends BoundedEnergy implements Command.Payee {
        long commands;
        long withoutRecord;
        long timeInDoubt;

        @Override
        public void pay(long wattMillis, boolean modelled) {
            delivered.add(wattMillis);
        }

        @Override
        public void mayBeLess(long wattMillis) {
            less.add(wattMillis);
        }

        @Override
        public void mayBeMore(long wattMillis) {
            more.add(wattMillis);
        }
    }

    /** No unit or label is so named. */
    private static final String LEFT_OUT = "";

    private final Scanner scanner;
    private final Quarters day;
    private final int stepMinutes;
    private final BiFunction<String, Long, Optional<String>> keys;
    private final FleetPower fleet = new FleetPower(UnitPower.Sink.NONE);
    private final CommonDelays delays = new CommonDelays();

    /** @param keys gives a unit's row at a time, or none if it is left out */
    public EnergyTable(
            Scanner scanner, Quarters day, int stepMinutes, BiFunction<String, Long, Optional<String>> keys) {
        this.scanner = scanner;
        this.day = day;
        this.stepMinutes = stepMinutes;
        this.keys = keys;
    }

    /** A step is complete once another quarter-hour has been read. */
    public void write(String keyColumn, OutputStream out) throws IOException {
        var table = TableWriter.to(
                out,
                "pool,start," + keyColumn + ",up_kwh,down_kwh,commands,without_record"
                        + Bounds.header("up_kwh", "down_kwh") + ",time_in_doubt");
        Scan whole = scanner.scan(PoolDay.selection(day));
        // A segment that is past its retention must fail the query before its first row.
        whole.revisions(_ -> {});
        var uncounted = new UncountedByAccount(day, stepMinutes * 60_000L);
        fleet.readDoubts(whole, true, this::keyOf, uncounted::add, _ -> {}, Slice.RowVisitor.NONE);
        String pool = whole.pool();
        int margin = Quarters.SECONDS / 60 / stepMinutes;
        var open = new ArrayDeque<Map<String, Account>>();
        for (int step = -margin; step < (day.count() + 1) * margin; step++) {
            Map<String, Account> accounts = read(step);
            if (step >= 0) {
                uncounted
                        .in(step)
                        .forEach((key, energy) -> accounts.computeIfAbsent(key, _ -> new Account())
                                .more
                                .add(energy));
                accounts.remove(LEFT_OUT);
                open.addLast(accounts);
            }
            if (step >= margin) {
                String start = DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                        day.start(0).plusMinutes((long) (step - margin) * stepMinutes));
                new TreeMap<>(open.removeFirst())
                        .forEach((key, account) ->
                                write(account, table.text(pool).text(start).text(key)));
            }
        }
        table.flush();
    }

    private String keyOf(Slice slice, int unit, long micros) {
        return keys.apply(slice.name(unit), micros).orElse(LEFT_OUT);
    }

    private static void write(Account account, TableWriter table) {
        account.delivered.write(table);
        table.whole(account.commands).whole(account.withoutRecord);
        account.deliveredKwh(1).write(table);
        account.deliveredKwh(-1).write(table);
        table.whole(account.timeInDoubt).endRow();
    }

    /** Units that are left out are drawn too, so that no figure depends on the selection. */
    private Map<String, Account> read(int step) throws IOException {
        long stepMicros = stepMinutes * 60_000_000L;
        long fromMicros = day.fromMicros() + step * stepMicros;
        var accounts = new HashMap<String, Account>();
        scanner.scan(Selection.period(fromMicros, fromMicros + stepMicros)).slices(part -> {
            boolean[] selected = part.selected();
            return slice -> slice.visit(selected, rowsInto(accounts, delays.byRevision(slice, selected)));
        });
        fleet.advanceTo(fromMicros + stepMicros);
        return accounts;
    }

    private Slice.RowVisitor rowsInto(Map<String, Account> accounts, int[] delayMillis) {
        return (slice, unit, row, outcome) -> {
            Account account =
                    accounts.computeIfAbsent(keyOf(slice, unit, slice.proposedMicros(row)), _ -> new Account());
            Command command = Command.of(
                    slice, unit, row, outcome, delayMillis[slice.block().revision()[row]], account);
            account.commands++;
            account.timeInDoubt += command.timeInDoubt() ? 1 : 0;
            account.withoutRecord += command.hasRecord() ? 0 : 1;
            if (outcome != Outcome.REFUSED) {
                fleet.add(slice, unit, command);
            }
        };
    }
}
