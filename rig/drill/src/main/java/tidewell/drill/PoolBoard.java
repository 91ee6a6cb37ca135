package tidewell.drill;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tidewell.drill.client.PoolView;
import tidewell.drill.client.RemoteCluster;
import tidewell.drill.support.Progress;
import tidewell.drill.support.Timetable;
import tidewell.drill.support.WallClock;

/** A live table of the pools, as the cluster reports them. The scores come from the simulators' truth instead. */
final class PoolBoard {
    private static final Duration TERMINAL_PERIOD = Duration.ofMillis(500);
    private static final Duration LOG_PERIOD = Duration.ofSeconds(10);
    private static final String ROW = "%-8s %6s %11s %11s %17s  %s";

    private PoolBoard() {}

    static void keepShowing(RemoteCluster cluster, Timetable times, Progress progress) throws InterruptedException {
        WallClock.sleepUntil(times.at(times.scenario().firstTargetSeconds() + 1));
        try {
            while (true) {
                progress.show(table(cluster, times));
                Thread.sleep(progress.redraws() ? TERMINAL_PERIOD : LOG_PERIOD);
            }
        } finally {
            progress.show(List.of());
        }
    }

    private static List<String> table(RemoteCluster cluster, Timetable times) {
        var lines = new ArrayList<>(List.of(
                "",
                "At %d of %d s".formatted((int) times.secondsNow(), (int) times.endSeconds()),
                ROW.formatted("pool", "epoch", "target kW", "metered kW", "answering", "coordinator")));
        for (String pool : cluster.pools()) {
            lines.add(cluster.watch().bestView(pool).map(PoolBoard::row).orElse(pool + "  no replica answers"));
        }
        lines.add("");
        return lines;
    }

    private static String row(PoolView view) {
        return ROW.formatted(
                view.pool(),
                view.epoch(),
                whole(view.targetKw()),
                whole(view.deliveredKw()),
                whole(view.answering()) + " of " + whole(view.units()),
                view.coordinator() < 0 ? "electing" : "node " + view.coordinator());
    }

    private static String whole(double value) {
        return String.format(Locale.ROOT, "%,d", Math.round(value));
    }
}
