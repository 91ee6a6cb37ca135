package tidewell.settlement.statement;

import static tidewell.settlement.query.Times.SECOND_MICROS;
import static tidewell.settlement.statement.PowerCurve.TICKS_PER_SECOND;
import static tidewell.settlement.statement.PowerCurve.TICK_MILLIS;

import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.common.TableWriter;
import tidewell.protocol.Award;
import tidewell.protocol.log.Order;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Scanner;

/** A pool's statement: a row for each quarter-hour of a day. */
public final class PoolStatement {
    private static final String HEADER = "pool,quarter,start,requested_up_kwh,requested_down_kwh,delivered_up_kwh,"
            + "delivered_down_kwh,requested_s,in_band_s,shortfall_kwh,commands,without_record,"
            + "pjm_accuracy,pjm_delay,pjm_precision,pjm_score,"
            + "de_in_channel_s,de_accepted_up_kwh,de_accepted_down_kwh,de_lacking_up_kwh,de_lacking_down_kwh,"
            + "estimated_up_kwh,estimated_down_kwh,impossible_records,time_in_doubt,sold_up_kw,sold_down_kw,metered_up_kwh,metered_down_kwh,"
            + "scheduled_up_kwh,scheduled_down_kwh,off_schedule_kwh,modelled_kwh,doubtful_counters"
            + Bounds.header("delivered_up_kwh", "delivered_down_kwh", "in_band_s", "shortfall_kwh")
            + Bounds.header("pjm_accuracy", "pjm_delay", "pjm_precision", "pjm_score", "de_in_channel_s")
            + Bounds.header("de_accepted_up_kwh", "de_accepted_down_kwh", "de_lacking_up_kwh", "de_lacking_down_kwh")
            + Bounds.header("off_schedule_kwh") + ",stopped_s,manual_s" + UnmatchedEnergy.HEADER;

    private final String pool;
    private final Quarters quarters;
    private final PoolDay day;
    private final PowerCurve power;
    private final Envelope envelope;
    private final PowerCurve scheduled;
    private final List<Energy> requested;
    private final Corridors corridors;
    private final Overrides overrides;
    /** The rest are by second. */
    private final double[] scheduledWatts;

    private final double[] missedWatts;
    private final double[] targetWatts;
    /** Zero while no target is in force. */
    private final double[] soldWatts;

    private final Award[] awards;

    /** A schedule ran and no target did, so whatever power was off it is no delivery. */
    private final BitSet scheduleAlone = new BitSet();

    /** @param day has its rows */
    PoolStatement(Scanner scanner, Quarters quarters, PoolDay day) throws IOException {
        Scan scan = scanner.scan(PoolDay.selection(quarters));
        pool = scan.pool();
        this.quarters = quarters;
        this.day = day;
        day.readTargets(scan.withStandingTarget());
        PowerCurve.Parts parts = day.curves();
        overrides = new Overrides(scan);
        power = parts.delivered();
        requested = Stream.generate(Energy::new).limit(day.quarters).toList();
        envelope = parts.envelope();
        scheduled = parts.traded();
        scheduledWatts = parts.scheduled().wattsBySecond();
        missedWatts = parts.missed().wattsBySecond();
        targetWatts = new double[day.seconds()];
        soldWatts = new double[day.seconds()];
        awards = new Award[day.seconds()];
        corridors = new Corridors(day.requests.all(), parts.scheduled(), day.fromMicros);
        day.scheduled.forEach(stretch -> scheduleAlone.set(
                second(stretch.fromMicros()), second(stretch.toMicros() + ScheduledPower.LONGEST_HOLD_MICROS)));
        day.requests.all().forEach(this::add);
    }

    private int second(long micros) {
        return Math.clamp((micros - day.fromMicros) / SECOND_MICROS, 0, day.seconds());
    }

    public static void write(Scanner scanner, Quarters quarters, OutputStream out) throws IOException {
        read(scanner, quarters).write(new UnmatchedEnergy(scanner, quarters), out);
    }

    static PoolStatement read(Scanner scanner, Quarters quarters) throws IOException {
        return new PoolStatement(scanner, quarters, new DayReading(scanner, quarters, Lanes.onThisThread()).read());
    }

    /** Quarters count as in {@link PoolDay}. */
    Energy delivered(int quarter) {
        var delivered = new Energy();
        seconds(quarter).filter(t -> !scheduleAlone.get(t)).forEach(t -> delivered.add(power.energy(t, t + 1)));
        return delivered;
    }

    /** The same in one direction, with its bounds. */
    Bounds deliveredWattMillis(int quarter, int sign) {
        return envelope.wattMillis(
                quarter,
                seconds(quarter)
                        .filter(t -> !scheduleAlone.get(t))
                        .flatMap(PoolStatement::ticks)
                        .toArray(),
                sign);
    }

    boolean hasSchedule(int quarter) {
        return seconds(quarter).anyMatch(t -> scheduledWatts[t] != 0);
    }

    private void add(Requests.Request request) {
        long fromMicros = request.fromMicros() - day.fromMicros;
        long toMicros = request.toMicros() - day.fromMicros;
        for (long quarter = Math.max(0, fromMicros / Quarters.MICROS);
                quarter < day.quarters && quarter * Quarters.MICROS < toMicros;
                quarter++) {
            long endMillis = Math.min(toMicros, (quarter + 1) * Quarters.MICROS) / 1_000;
            requested
                    .get((int) quarter)
                    .add(request.watts() * (endMillis - Math.max(fromMicros, quarter * Quarters.MICROS) / 1_000));
        }
        long lingersMicros = toMicros + request.phase().getDeadlineMs() * 1_000L;
        if (toMicros > fromMicros) {
            long woundDownMicros =
                    day.fromMicros + lingersMicros + request.settings().getRampDownMs() * 1_000L;
            scheduleAlone.clear(second(request.fromMicros()), second(woundDownMicros));
        }

        day.secondsOf(request).forEach(t -> {
            targetWatts[t] = (double) request.watts();
            soldWatts[t] = (double) request.settings().getSoldW();
            awards[t] = day.requests.awardAt(day.fromMicros / SECOND_MICROS + t, request);
        });
    }

    void write(UnmatchedEnergy unmatched, OutputStream out) {
        TableWriter table = TableWriter.to(out, HEADER);
        var scores = new MarketScores(quarters, targetWatts, envelope);
        for (int ofDay = 0; ofDay < quarters.count(); ofDay++) {
            int quarter = ofDay + PoolDay.MARGIN_QUARTERS;
            Bounds inBand = inBandSeconds(quarter);
            Bounds shortfall = shortfallKwh(quarter);
            double sold = seconds(quarter).mapToDouble(t -> soldWatts[t]).max().orElseThrow();
            List<Bounds> market = Stream.of(
                            scores.pjm(quarter, Math.max(1, sold)),
                            List.of(scores.inChannel(requestedSeconds(quarter))),
                            scores.germanKwh(quarter))
                    .flatMap(List::stream)
                    .toList();
            Bounds offSchedule = day.knowsSchedule(quarter) ? offScheduleKwh(quarter) : Bounds.UNKNOWN;
            table.text(pool).whole(ofDay + 1L).text(quarters.label(ofDay));
            requested.get(quarter).write(table);
            delivered(quarter).write(table);
            table.whole(requestedSeconds(quarter).count()).number(inBand.best()).number(shortfall.best());
            table.whole(day.commands[quarter]).whole(day.withoutRecord[quarter]);
            market.forEach(figure -> table.number(figure.best()));
            // Programs add these to the delivery, which now includes what they held.
            new Energy().write(table);
            table.whole(day.impossible[quarter]).whole(day.timeInDoubt[quarter]);
            writeMeanKw(quarter, Award::upWatts, table);
            writeMeanKw(quarter, Award::downWatts, table);
            day.metered.get(quarter).write(table);
            if (day.knowsSchedule(quarter)) {
                scheduled
                        .energy(quarter * Quarters.SECONDS, (quarter + 1) * Quarters.SECONDS)
                        .write(table);
            } else {
                table.number(Double.NaN).number(Double.NaN);
            }
            table.number(offSchedule.best());
            table.number(Energy.kwh((double) day.modelled[quarter])).whole(day.doubtfulCounters[quarter]);
            Stream.of(
                            Energy.kwh(deliveredWattMillis(quarter, 1)),
                            Energy.kwh(deliveredWattMillis(quarter, -1)),
                            inBand,
                            shortfall)
                    .forEach(figure -> figure.write(table));
            market.forEach(figure -> figure.write(table));
            offSchedule.write(table);
            long fromMicros = day.fromMicros + quarter * Quarters.MICROS;
            table.number(overrides.seconds(Order.Kind.STOP, fromMicros))
                    .number(overrides.seconds(Order.Kind.MANUAL, fromMicros));
            unmatched.ofPool(ofDay).write(table);
            table.endRow();
        }
        table.flush();
    }

    /** The best figure counts whole seconds with a target, and a target may begin or end within one. */
    private Bounds inBandSeconds(int quarter) {
        return seconds(quarter)
                .flatMap(PoolStatement::ticks)
                .filter(corridors::has)
                .mapToObj(t -> {
                    boolean counts = soldWatts[t / TICKS_PER_SECOND] > 0;
                    boolean asked = corridors.isAsked(t);
                    Bounds holds = corridors.at(t).holds(envelope.smoothWatts(t));
                    return new Bounds(asked ? holds.low() : 0, counts ? holds.best() : 0, asked ? holds.high() : 0);
                })
                .reduce(Bounds.ZERO, Bounds::plus)
                .map(ticks -> ticks / TICKS_PER_SECOND)
                .rounded(1);
    }

    private Bounds shortfallKwh(int quarter) {
        return Energy.kwh(seconds(quarter)
                .flatMap(PoolStatement::ticks)
                .filter(corridors::isAsked)
                .mapToObj(t -> corridors.at(t).shortWatts(envelope.watts(t)))
                .reduce(Bounds.ZERO, Bounds::plus)
                .map(watts -> watts * TICK_MILLIS));
    }

    private Bounds offScheduleKwh(int quarter) {
        return Energy.kwh(seconds(quarter)
                .mapToObj(t ->
                        (scheduleAlone.get(t) ? envelope.wattsIn(t) : Bounds.ZERO).map(watts -> watts + missedWatts[t]))
                .reduce(Bounds.ZERO, Bounds::plus)
                .map(watts -> watts * 1_000));
    }

    private void writeMeanKw(int quarter, ToLongFunction<Award> way, TableWriter table) {
        double watts = requestedSeconds(quarter)
                .mapToLong(t -> way.applyAsLong(awards[t]))
                .average()
                .orElse(Double.NaN);
        table.number(Math.rint(watts) / 1_000);
    }

    private IntStream requestedSeconds(int quarter) {
        return seconds(quarter).filter(t -> soldWatts[t] > 0);
    }

    private static IntStream ticks(int second) {
        return IntStream.range(second * TICKS_PER_SECOND, (second + 1) * TICKS_PER_SECOND);
    }

    private static IntStream seconds(int quarter) {
        return IntStream.range(quarter * Quarters.SECONDS, (quarter + 1) * Quarters.SECONDS);
    }
}
