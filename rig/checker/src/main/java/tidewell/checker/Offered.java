package tidewell.checker;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tidewell.common.Numbers;
import tidewell.scenario.Target;

/**
 * A scenario's target, with what the operator heard about it. Its epoch is {@link Cell#NONE} unless it was accepted.
 * Its notices include those of the further epochs under which it was {@code carried} on.
 */
record Offered(
        Target target,
        double dueMicros,
        double allowedMicros,
        long epoch,
        List<Long> carried,
        double answeredMicros,
        List<Journals.Notice> notices) {
    boolean accepted() {
        return epoch != Cell.NONE;
    }

    List<Long> epochs() {
        return accepted() ? Stream.concat(Stream.of(epoch), carried.stream()).toList() : List.of();
    }

    boolean warned() {
        return warnedBetween(Double.NEGATIVE_INFINITY, dueMicros + allowedMicros);
    }

    boolean warnedBetween(double sinceMicros, double untilMicros) {
        return notices.stream()
                .anyMatch(notice -> Set.of("short", "unconfirmed").contains(notice.kind())
                        && sinceMicros <= notice.receivedMicros()
                        && notice.receivedMicros() <= untilMicros);
    }

    boolean warned(String kind) {
        double deadline = dueMicros + allowedMicros;
        return notices.stream().anyMatch(notice -> notice.kind().equals(kind) && notice.receivedMicros() <= deadline);
    }

    /** It got a notice that does more than await meters. */
    boolean alarmed() {
        return notices.stream().anyMatch(notice -> !notice.awaitingMeters());
    }

    static String name(Target target) {
        return target.pool() + " target at " + Numbers.plain(target.atSeconds()) + " s";
    }
}
