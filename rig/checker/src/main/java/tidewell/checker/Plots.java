package tidewell.checker;

import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import tidewell.checker.Chart.Axis;
import tidewell.checker.Judged.Outcome;
import tidewell.checker.Summary.TracePoint;
import tidewell.scenario.Event;

/** The report's plots. All share one time axis. */
final class Plots {
    private static final int WIDTH = 1100;
    private static final int MAX_ERROR_PCT = 12;

    private final Drill drill;
    private final Axis time;

    Plots(Drill drill) {
        this.drill = drill;
        time = new Axis(drill.scenario.firstTargetSeconds(), drill.lastDeadlineSeconds);
    }

    String power(Judged pool) {
        PowerTrace power = pool.power();
        Axis kw = Axis.around(DoubleStream.concat(
                Arrays.stream(power.deliveredKw()),
                pool.targets().stream()
                        .mapToDouble(target -> target.verdict().target().kw())));
        Chart chart = withFaults(new Chart(WIDTH, 250, time, kw, "kW"), pool.pool());
        for (int i = 0; i < pool.targets().size(); i++) {
            draw(pool.targets().get(i), inForce(pool, i), chart);
        }
        for (double[] limit : List.of(
                power.upKw(), Arrays.stream(power.downKw()).map(down -> -down).toArray())) {
            if (Arrays.stream(limit).anyMatch(value -> value > kw.from() && value < kw.to())) {
                chart.line("limit", seconds(power), limit);
            }
        }
        chart.line("power", seconds(power), power.deliveredKw());
        return chart.svg();
    }

    /** The band is too thin to judge at the scale of the power itself. */
    String error(Judged pool) {
        Axis percent = new Axis(-MAX_ERROR_PCT, MAX_ERROR_PCT);
        Chart chart = withFaults(
                new Chart(WIDTH, 130, time, percent, "Power less the target in force, %, cut off at " + MAX_ERROR_PCT),
                pool.pool());
        double[] seconds = seconds(pool.power());
        double[] errors = new double[seconds.length];
        int target = 0;
        for (int i = 0; i < seconds.length; i++) {
            while (target + 1 < pool.targets().size() && inForce(pool, target).to() <= seconds[i]) {
                target++;
            }
            PoolScore.Verdict verdict = pool.targets().get(target).verdict();
            errors[i] = (pool.power().deliveredKw()[i] - verdict.target().kw()) / verdict.bandKw() * Rules.BAND_PCT;
        }
        chart.box("band", time, new Axis(-Rules.BAND_PCT, Rules.BAND_PCT), "");
        chart.line("power", seconds, errors);
        return chart.svg();
    }

    String trace(String unit, List<TracePoint> points) {
        double[] seconds = points.stream()
                .mapToDouble(point -> drill.seconds(point.micros()))
                .toArray();
        double[] kw = points.stream()
                .mapToDouble(point -> point.deliveredWatts() / 1000)
                .toArray();
        Chart delivery = new Chart(WIDTH / 2, 130, time, Axis.around(Arrays.stream(kw)), unit + ": delivery, kW");
        delivery.line("power", seconds, kw);
        Chart charge = new Chart(WIDTH / 2, 130, time, new Axis(0, 100), unit + ": charge, %");
        charge.line(
                "power",
                seconds,
                points.stream().mapToDouble(TracePoint::chargePct).toArray());
        return delivery.svg() + charge.svg();
    }

    private void draw(Outcome outcome, Axis during, Chart chart) {
        PoolScore.Verdict verdict = outcome.verdict();
        String name = Offered.name(verdict.target());
        if (verdict.scored() && !outcome.delivered()) {
            chart.column(verdict.impossible() ? "impossible" : "miss", during, name + ": " + outcome.whyMissed());
        }
        double kw = verdict.target().kw();
        chart.box("band", during, new Axis(kw - verdict.bandKw(), kw + verdict.bandKw()), "");
        chart.line("target", new double[] {during.from(), during.to()}, new double[] {kw, kw});
        for (Journals.Notice notice : outcome.offered().notices()) {
            chart.flag(
                    notice.kind().equals("short") ? "short" : "unconfirmed",
                    drill.seconds(notice.receivedMicros()),
                    name + ": " + notice.kind());
        }
    }

    private Chart withFaults(Chart chart, String pool) {
        for (Event event : drill.scenario.events()) {
            if (!(event instanceof Event.OnUnits onUnits) || onUnits.units().coversPool(pool)) {
                chart.column(
                        event.forSeconds() == 0 ? "instant" : "fault",
                        new Axis(event.atSeconds(), drill.endSeconds(event)),
                        event.action());
                chart.label(event.atSeconds(), event.action());
            }
        }
        return chart;
    }

    private static Axis inForce(Judged pool, int target) {
        List<PoolScore.Verdict> verdicts = pool.score().verdicts();
        double from = verdicts.get(target).target().atSeconds();
        return new Axis(
                from,
                target + 1 < verdicts.size()
                        ? verdicts.get(target + 1).target().atSeconds()
                        : from + Rules.LAST_HOLD_SECONDS);
    }

    private static double[] seconds(PowerTrace power) {
        return Arrays.stream(power.micros())
                .mapToDouble(micros -> (double) micros / Rules.SECOND_MICROS)
                .toArray();
    }
}
