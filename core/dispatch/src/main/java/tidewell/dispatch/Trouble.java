package tidewell.dispatch;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.log.Notice;

/** The warning that stands for a pool: from a notice until the meters show a target, as new or newer, to be met. */
final class Trouble {
    /** A warning that has ended is still shown for this long after it was given, so that nobody who polls misses it. */
    private static final int SHOWN_MILLIS = 6_000;

    private record Warning(Notice notice, long toldMillis) {}

    private @Nullable Warning shown;
    /** The newest warning, for as long as it stands. */
    private @Nullable Warning standing;

    private long metEpoch;

    void warned(Notice notice, long nowMillis) {
        var warning = new Warning(notice, nowMillis);
        boolean overtaken = notice.getEpoch() < metEpoch || (notice.getEpoch() == metEpoch && notice.getRepeat() == 0);
        if (!overtaken
                && (standing == null || notice.getEpoch() >= standing.notice().getEpoch())) {
            standing = warning;
        }
        if (shown == null
                || notice.getKind() == Notice.Kind.SHORT
                || shown.notice().getKind() != Notice.Kind.SHORT
                || nowMillis - shown.toldMillis() >= SHOWN_MILLIS) {
            shown = warning;
        }
    }

    /** Gives the warning that this ends, unless that was only a doubt about this same target. */
    Optional<Notice> met(long epoch) {
        metEpoch = Math.max(metEpoch, epoch);
        if (shown != null && isMereDoubtOf(epoch, shown.notice())) {
            shown = null;
        }
        return standing != null && standing.notice().getEpoch() <= epoch
                ? end().filter(ended -> !isMereDoubtOf(epoch, ended))
                : Optional.empty();
    }

    private static boolean isMereDoubtOf(long epoch, Notice notice) {
        return notice.getEpoch() == epoch && notice.getRepeat() == 0 && notice.getKind() == Notice.Kind.UNCONFIRMED;
    }

    /** Power was in the band of the target in force at this time or later. Gives the warning that this ends. */
    Optional<Notice> kept(long sinceMillis) {
        return standing != null && standing.toldMillis() <= sinceMillis ? end() : Optional.empty();
    }

    Optional<Notice> end() {
        Optional<Notice> ended = Optional.ofNullable(standing).map(Warning::notice);
        standing = null;
        return ended;
    }

    Optional<Notice> at(long nowMillis) {
        boolean lately = shown != null && nowMillis - shown.toldMillis() < SHOWN_MILLIS;
        return Optional.ofNullable(lately ? shown : standing).map(Warning::notice);
    }
}
