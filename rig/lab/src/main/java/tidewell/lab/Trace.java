package tidewell.lab;

import java.nio.file.Path;
import java.util.List;
import tidewell.checker.PoolScore;
import tidewell.common.TableWriter;
import tidewell.common.Words;
import tidewell.protocol.log.Allocation;

/** Writes one trial as a table, with a row for every 100 ms. */
final class Trace {
    private static final List<String> COLUMNS = List.of(
            "t_s",
            "target_kw",
            "delivered_kw",
            "up_kw",
            "down_kw",
            "allocated_kw",
            "held_kw",
            "commands",
            "miss",
            "notice");

    private Trace() {}

    static void write(Path file, PoolCase pool, Recording recording, PoolScore score) {
        try (TableWriter table = TableWriter.create(file, COLUMNS)) {
            int target = 0;
            int revision = 0;
            Allocation plan = Allocation.getDefaultInstance();
            for (Recording.Sample sample : recording.samples) {
                long millis = sample.micros() / 1000;
                while (target + 1 < pool.targets().size() && pool.dueMillis(target + 1) <= millis) {
                    target++;
                }
                int commands = 0;
                while (revision < recording.revisions.size()
                        && recording.revisions.get(revision).atMillis() <= millis) {
                    plan = recording.revisions.get(revision).allocation();
                    commands += recording.revisions.get(revision++).commands();
                }
                if (revision > 0) {
                    table.number(millis / 1e3).number(pool.targets().get(target).kw());
                    for (double kw : new double[] {
                        sample.deliveredKw(),
                        sample.upKw(),
                        sample.downKw(),
                        plan.getAllocatedW() / 1e3,
                        plan.getHeldW() / 1e3
                    }) {
                        table.number(Math.rint(kw * 10) / 10);
                    }
                    verdict(table.whole(commands), pool, target, recording, score)
                            .endRow();
                }
            }
        }
    }

    private static TableWriter verdict(
            TableWriter table, PoolCase pool, int target, Recording recording, PoolScore score) {
        PoolScore.Verdict verdict = score.verdicts().get(target);
        boolean accepted = recording.accepted.containsKey(target);
        Recording.Notices notices = recording.accepted.getOrDefault(target, new Recording.Notices());
        boolean missed = verdict.scored() && !verdict.delivered(accepted);
        return table.text(missed ? Words.of(Miss.of(pool, target, verdict, accepted)) : "")
                .text(notices.shortfall ? "short" : notices.owed ? "owed" : notices.unconfirmed ? "unconfirmed" : "");
    }
}
