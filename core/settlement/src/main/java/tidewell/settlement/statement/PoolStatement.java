package tidewell.settlement.statement;

import static tidewell.settlement.statement.PowerCurve.TICKS_PER_SECOND;
import static tidewell.settlement.statement.PowerCurve.TICK_MILLIS;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.input.TableWriter;
import tidewell.protocol.Award;
import tidewell.protocol.Pools;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Scanner;

/** A pool's statement: a row for each quarter-hour of a day. */
public final class PoolStatement {
    private static final String HEADER = "pool,quarter,start,requested_up_kwh,requested_down_kwh,delivered_up_kwh,"
            + "delivered_down_kwh,requested_s,in_band_s,shortfall_kwh,commands,without_record,"
            + "pjm_accuracy,pjm_delay,pjm_precision,pjm_score,"
            + "de_in_channel_s,de_accepted_up_kwh,de_accepted_down_kwh,de_lacking_up_kwh,de_lacking_down_kwh,"
            + "estimated_up_kwh,estimated_down_kwh,impossible_records,time_in_doubt,sold_up_kw,sold_down_kw,metered_up_kwh,metered_down_kwh,"
            + "scheduled_up_kwh,scheduled_down_kwh,off_schedule_kwh,modelled_kwh,doubtful_counters";
    private static final long SECOND_MICROS = 1_000_000;
    private static final long TICK_MICROS = TICK_MILLIS * 1_000L;
    private static final int PRODUCT_HOURS = 4;
    private static final double SCORE_DECIMALS = 1e4;

    private final String pool;
    private final PoolDay day;
    private final PowerCurve power;
    private final PowerCurve scheduled;
    private final List<Energy> requested;
    /** The corridor, by tick. Both are infinite where no target has been in force lately. */
    private final double[] lowWatts;

    private final double[] highWatts;
    /** The ticks in whose middle a target was in force. */
    private final BitSet asked = new BitSet();
    /** The rest are by second. */
    private final double[] meanWatts;

    private final double[] scheduledWatts;
    private final double[] missedWatts;
    private final double[] targetWatts;
    /** Zero while no target is in force. */
    private final double[] soldWatts;

    private final Award[] awards;

    /** A schedule ran and no target did, so whatever power was off it is no delivery. */
    private final BitSet scheduleAlone = new BitSet();

    PoolStatement(Scanner scanner, Quarters quarters) throws IOException {
        Scan scan = scanner.scan(PoolDay.selection(quarters));
        pool = scan.pool();
        day = new PoolDay(quarters);
        PowerCurve.Parts parts = day.read(scan);
        power = parts.delivered();
        requested = Stream.generate(Energy::new).limit(day.quarters).toList();
        meanWatts = power.wattsBySecond();
        scheduled = parts.scheduled();
        scheduledWatts = scheduled.wattsBySecond();
        missedWatts = parts.missed().wattsBySecond();
        targetWatts = new double[day.seconds()];
        soldWatts = new double[day.seconds()];
        awards = new Award[day.seconds()];
        lowWatts = new double[day.seconds() * TICKS_PER_SECOND];
        highWatts = new double[lowWatts.length];
        Arrays.fill(lowWatts, Double.POSITIVE_INFINITY);
        Arrays.fill(highWatts, Double.NEGATIVE_INFINITY);
        day.scheduled.forEach(stretch -> scheduleAlone.set(
                second(stretch.fromMicros()), second(stretch.toMicros() + ScheduledPower.LONGEST_HOLD_MICROS)));
        day.requests.all().forEach(this::add);
    }

    private int second(long micros) {
        return Math.clamp((micros - day.fromMicros) / SECOND_MICROS, 0, day.seconds());
    }

    public static void write(Scanner scanner, Quarters quarters, OutputStream out) throws IOException {
        new PoolStatement(scanner, quarters).write(quarters, TableWriter.to(out, HEADER));
    }

    /** Quarters count as in {@link PoolDay}. */
    Energy delivered(int quarter) {
        var delivered = new Energy();
        seconds(quarter).filter(t -> !scheduleAlone.get(t)).forEach(t -> delivered.add(power.energy(t, t + 1)));
        return delivered;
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
        double bandWatts = Pools.bandWatts(request.settings(), request.watts());
        long lingersMicros = toMicros + request.settings().getDeadlineMs() * 1_000L;
        if (toMicros > fromMicros) {
            long woundDownMicros =
                    day.fromMicros + lingersMicros + request.settings().getRampDownMs() * 1_000L;
            scheduleAlone.clear(second(request.fromMicros()), second(woundDownMicros));
        }

        for (long tick = Math.max(0, fromMicros / TICK_MICROS);
                tick < lowWatts.length && tick * TICK_MICROS + TICK_MICROS / 2 < lingersMicros;
                tick++) {
            int t = (int) tick;
            // Where another epoch's schedule has been taken off the power, this one's corridor moves by the difference.
            boolean alone = tick * TICK_MICROS >= fromMicros && (tick + 1) * TICK_MICROS <= toMicros;
            double owedWatts = request.watts() + (alone ? 0 : request.scheduledWatts() - scheduled.watts(t));
            lowWatts[t] = Math.min(lowWatts[t], owedWatts - bandWatts);
            highWatts[t] = Math.max(highWatts[t], owedWatts + bandWatts);
            long middleMicros = tick * TICK_MICROS + TICK_MICROS / 2;
            if (middleMicros >= fromMicros && middleMicros < toMicros) {
                asked.set(t);
            }
        }
        for (long second = Math.max(0, fromMicros / SECOND_MICROS);
                second < day.seconds() && second * SECOND_MICROS < toMicros;
                second++) {
            int t = (int) second;
            long middleMicros = second * SECOND_MICROS + SECOND_MICROS / 2;
            if (middleMicros >= fromMicros && middleMicros < toMicros) {
                targetWatts[t] = (double) request.watts();
                soldWatts[t] = (double) request.settings().getSoldW();
                awards[t] = day.requests.awardAt(day.fromMicros / SECOND_MICROS + second, request);
            }
        }
    }

    private void write(Quarters quarters, TableWriter table) {
        long[] targetKw = wholeKw(targetWatts);
        long[] meanKw = wholeKw(meanWatts);
        IntPredicate productChange = second -> second % Quarters.SECONDS == 0
                && beginsProduct(quarters, second / Quarters.SECONDS - PoolDay.MARGIN_QUARTERS);
        var up = AcceptanceChannel.of(targetKw, meanKw, productChange);
        var down = AcceptanceChannel.of(
                AcceptanceChannel.turned(targetKw), AcceptanceChannel.turned(meanKw), productChange);
        for (int ofDay = 0; ofDay < quarters.count(); ofDay++) {
            int quarter = ofDay + PoolDay.MARGIN_QUARTERS;
            table.text(pool).whole(ofDay + 1L).text(quarters.label(ofDay));
            requested.get(quarter).write(table);
            delivered(quarter).write(table);
            table.whole(requestedSeconds(quarter).count());
            table.whole(Math.round((double) requestedTicks(quarter)
                            .filter(t -> corridor(t).contains(power.watts(t)))
                            .count()
                    / TICKS_PER_SECOND));
            table.number(Energy.kwh(TICK_MILLIS
                    * seconds(quarter)
                            .flatMap(PoolStatement::ticks)
                            .filter(asked::get)
                            .mapToDouble(t -> corridor(t).shortWatts(power.watts(t)))
                            .sum()));
            table.whole(day.commands[quarter]).whole(day.withoutRecord[quarter]);
            writePjm(quarter, table);
            table.whole(requestedSeconds(quarter)
                    .filter(t -> meanKw[t] >= up.lowerKw()[t] && meanKw[t] <= up.upperKw()[t])
                    .count());
            for (long[] kw : List.of(up.acceptedKw(), down.acceptedKw(), up.lackingKw(), down.lackingKw())) {
                table.number(Energy.kwh(
                        1e6 * (double) seconds(quarter).mapToLong(t -> kw[t]).sum()));
            }
            // Programs add these to the delivery, which now includes what they held.
            new Energy().write(table);
            table.whole(day.impossible[quarter]).whole(day.timeInDoubt[quarter]);
            writeMeanKw(quarter, Award::upWatts, table);
            writeMeanKw(quarter, Award::downWatts, table);
            day.metered.get(quarter).write(table);
            scheduled
                    .energy(quarter * Quarters.SECONDS, (quarter + 1) * Quarters.SECONDS)
                    .write(table);
            table.number(Energy.kwh(1_000
                    * seconds(quarter)
                            .mapToDouble(t -> missedWatts[t] + (scheduleAlone.get(t) ? meanWatts[t] : 0))
                            .sum()));
            table.number(Energy.kwh((double) day.modelled[quarter])).whole(day.doubtfulCounters[quarter]);
            table.endRow();
        }
        table.flush();
    }

    private void writeMeanKw(int quarter, ToLongFunction<Award> way, TableWriter table) {
        double watts = requestedSeconds(quarter)
                .mapToLong(t -> way.applyAsLong(awards[t]))
                .average()
                .orElse(Double.NaN);
        table.number(Math.rint(watts) / 1_000);
    }

    private void writePjm(int quarter, TableWriter table) {
        double sold = seconds(quarter).mapToDouble(t -> soldWatts[t]).max().orElseThrow();
        double[] signal = samples(targetWatts, quarter, Math.max(1, sold));
        double[] response = samples(meanWatts, quarter, Math.max(1, sold));
        List<PjmScore> scores = IntStream.iterate(
                        0, from -> from * PjmScore.SAMPLE_SECONDS < Quarters.SECONDS, from -> from + PjmScore.SAMPLES)
                .mapToObj(from -> PjmScore.of(signal, response, from))
                .flatMap(score -> score.stream())
                .toList();
        List<ToDoubleFunction<PjmScore>> columns =
                List.of(PjmScore::accuracy, PjmScore::delay, PjmScore::precision, PjmScore::overall);
        for (var column : columns) {
            table.number(Math.rint(SCORE_DECIMALS
                            * scores.stream().mapToDouble(column).average().orElse(Double.NaN))
                    / SCORE_DECIMALS);
        }
    }

    /** Of this quarter and the next. */
    private static double[] samples(double[] watts, int quarter, double sold) {
        return IntStream.range(0, 2 * Quarters.SECONDS / PjmScore.SAMPLE_SECONDS)
                .mapToDouble(i -> watts[quarter * Quarters.SECONDS + i * PjmScore.SAMPLE_SECONDS] / sold)
                .toArray();
    }

    private static boolean beginsProduct(Quarters quarters, int quarter) {
        return quarters.start(quarter).getMinute() == 0
                && quarters.start(quarter).getHour() % PRODUCT_HOURS == 0;
    }

    private Corridor corridor(int tick) {
        return new Corridor(lowWatts[tick], highWatts[tick]);
    }

    /** Those of the requested seconds, from the first target on. */
    private IntStream requestedTicks(int quarter) {
        return requestedSeconds(quarter).flatMap(PoolStatement::ticks).filter(tick -> Double.isFinite(lowWatts[tick]));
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

    private static long[] wholeKw(double[] watts) {
        return Arrays.stream(watts)
                .mapToLong(value -> (long) Math.rint(value / 1_000))
                .toArray();
    }
}
