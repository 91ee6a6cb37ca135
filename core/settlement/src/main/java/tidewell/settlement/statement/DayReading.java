package tidewell.settlement.statement;

import java.io.IOException;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.settlement.query.GroundsTable;
import tidewell.settlement.query.Part;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Scanner;
import tidewell.settlement.query.Selection;
import tidewell.settlement.query.Slice;

/**
 * Reads a day's rows once, for the pool and for whoever else wants them. It goes a quarter-hour at a time, so that a
 * pool with many owners does not fill the memory. See journal/decisions/one-reading-of-a-day.md.
 */
final class DayReading {
    private final Scanner scanner;
    private final Quarters quarters;
    private final Lanes lanes;
    private final PoolDay day;
    private final List<PoolDay> byLane;
    private final CommonDelays delays = new CommonDelays();
    private @Nullable OwnersReading owners;
    private @Nullable GroundsTable grounds;
    private DoubleConsumer progress = _ -> {};

    DayReading(Scanner scanner, Quarters quarters, Lanes lanes) {
        this.scanner = scanner;
        this.quarters = quarters;
        this.lanes = lanes;
        day = new PoolDay(quarters);
        byLane = Stream.generate(day::forSomeUnits).limit(Lanes.COUNT).toList();
    }

    DayReading alsoFor(OwnersReading reading) {
        owners = reading;
        return this;
    }

    DayReading alsoFor(GroundsTable table) {
        grounds = table;
        return this;
    }

    DayReading reportingTo(DoubleConsumer listener) {
        progress = listener;
        return this;
    }

    /** Gives the pool's day with its rows, and none of its targets yet. */
    PoolDay read() throws IOException {
        day.readDoubts(
                scanner.scan(PoolDay.selection(quarters)),
                owners == null ? (_, _) -> {} : owners.uncounted::add,
                grounds == null ? Slice.RowVisitor.NONE : grounds::addDoubt);
        for (int quarter = -PoolDay.MARGIN_QUARTERS; quarter <= quarters.count(); quarter++) {
            read(quarter);
            if (owners != null) {
                if (quarter > 0) {
                    owners.close(quarter - 1, scanner.scan(period(quarter - 1)));
                }
                owners.turn();
            }
            progress.accept((double) Math.max(0, quarter) / quarters.count());
        }
        lanes.onEach(lane -> byLane.get(lane).finishUnits());
        lanes.await();
        byLane.forEach(day::takeIn);
        day.signByEpoch();
        return day;
    }

    private void read(int quarter) throws IOException {
        boolean inDay = quarter >= 0 && quarter < quarters.count();
        scanner.scan(period(quarter)).slices(part -> begin(part, inDay));
        lanes.onEach(lane -> byLane.get(lane).advanceTo(period(quarter).toMicros()));
        lanes.await();
        byLane.forEach(day::takeIn);
    }

    private Selection period(int quarter) {
        long fromMicros = quarters.fromMicros() + quarter * Quarters.MICROS;
        return Selection.period(fromMicros, fromMicros + Quarters.MICROS);
    }

    private Scan.Visitor<Slice> begin(Part part, boolean inDay) throws IOException {
        boolean[] selected = part.selected();
        day.countRevisions(part);
        OwnersReading.Rows ofOwners = owners == null ? null : owners.begin(part);
        Scan.Visitor<Slice> ofGrounds = grounds != null && inDay ? grounds.begin(part) : _ -> {};
        PoolDay.Rows[] ofPool = new PoolDay.Rows[Lanes.COUNT];
        for (int lane = 0; lane < ofPool.length; lane++) {
            ofPool[lane] = byLane.get(lane).rowsOf(part);
        }
        return slice -> {
            int[] delayMillis = delays.byRevision(slice, selected);
            int[] laneOf = new int[slice.block().units()];
            for (int unit = 0; unit < laneOf.length; unit++) {
                laneOf[unit] = Lanes.of(slice.name(unit));
            }
            lanes.onEach(lane -> {
                for (int unit = 0; unit < laneOf.length; unit++) {
                    if (laneOf[unit] == lane) {
                        slice.visit(
                                unit,
                                selected,
                                ofOwners == null
                                        ? ofPool[lane].alone(delayMillis)
                                        : ofOwners.of(lane, slice.name(unit), ofPool[lane], delayMillis));
                    }
                }
            });
            ofGrounds.visit(slice);
        };
    }
}
