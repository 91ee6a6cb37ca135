package tidewell.verification.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tidewell.verification.world.Check;
import tidewell.verification.world.Life;
import tidewell.verification.world.Timeline;

/**
 * Promise 3, for power that leaves the corridor for longer than a deadline, however old the target is. A notice is
 * demanded if every target about then was accepted, and some replica had the newest of them and ran throughout.
 */
final class LapseChecker {
    private static final long STEP_MICROS = 20_000;

    /** A replica that was caught up and had run for a deadline, at one instant. */
    private record Witness(long atMicros, long seq) {}

    private final Timeline timeline;
    private final Truth truth;
    private final Consumer<String> count;
    private final List<Witness> witnesses = new ArrayList<>();

    LapseChecker(Timeline timeline, Truth truth, Consumer<String> count) {
        this.timeline = timeline;
        this.truth = truth;
        this.count = count;
    }

    /** The replica is caught up now, with this seq in force. */
    void sighted(Life replica, long seq) {
        long nowMicros = timeline.nowMicros();
        timeline.at(nowMicros + truth.deadlineMicros() + 1_000_000, () -> {
            if (replica.ranSince(nowMicros)) {
                witnesses.add(new Witness(nowMicros, seq));
            }
        });
    }

    void finish() {
        long leftMicros = -1;
        for (long at = truth.firstDueMicros(); at < truth.lastKeptMicros(); at += STEP_MICROS) {
            leftMicros = truth.inCorridor(at) ? -1 : leftMicros < 0 ? at : leftMicros;
            if (leftMicros >= 0 && at - leftMicros == truth.deadlineMicros() + STEP_MICROS) {
                judge(leftMicros);
            }
        }
    }

    private void judge(long leftMicros) {
        long since = leftMicros - truth.deadlineMicros();
        long until = leftMicros + truth.deadlineMicros();
        List<Target> near = truth.inForceBetween(since, until);
        long seq = truth.inForceBetween(leftMicros, leftMicros).getLast().seq();
        boolean witnessed = witnesses.stream()
                .anyMatch(witness -> witness.seq() == seq
                        && witness.atMicros() <= leftMicros
                        && witness.atMicros() > leftMicros - 1_000_000);
        if (witnessed && near.stream().allMatch(truth::accepted)) {
            count.accept("lapses owed a notice");
            timeline.require(
                    near.stream().anyMatch(target -> truth.warnedOf(target, since, until)),
                    Check.NEVER_SILENT,
                    "power left the corridor at %d ms for over a deadline, and no notice came in time",
                    leftMicros / 1_000);
        }
    }
}
