package tidewell.checker;

import java.util.List;
import tidewell.input.Numbers;
import tidewell.scenario.Target;

/**
 * A scenario's target, with what the operator heard about it. Its epoch is {@link Cell#NONE} unless it was accepted.
 */
record Offered(Target target, double dueMicros, long epoch, double answeredMicros, List<Journals.Notice> notices) {
    boolean accepted() {
        return epoch != Cell.NONE;
    }

    boolean warned() {
        return warned("short") || warned("unconfirmed");
    }

    boolean warned(String kind) {
        double deadline = dueMicros + (double) (Rules.DEADLINE_SECONDS * Rules.SECOND_MICROS);
        return notices.stream().anyMatch(notice -> notice.kind().equals(kind) && notice.receivedMicros() <= deadline);
    }

    static String name(Target target) {
        return target.pool() + " target at " + Numbers.plain(target.atSeconds()) + " s";
    }
}
