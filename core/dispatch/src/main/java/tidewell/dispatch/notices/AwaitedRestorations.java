package tidewell.dispatch.notices;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.log.Notice;

/** Which of the warnings that a node has streamed, its own or others', still await their {@code restored}. */
public final class AwaitedRestorations {
    /** A proof ends a warning if it has this long left, which is until the next is taken. */
    private static final int LASTING_MILLIS = 1_400;

    private record Warning(Notice notice, long toldMillis) {}

    private @Nullable Warning alarm;
    /** The newest notice that only awaits meters, until they have come. */
    private @Nullable Warning marked;
    /** That notice, if its target has ended unproved. Nothing has yet said that the pool got there. */
    private @Nullable Warning unproved;
    /** The alarm says no more than that its target was in doubt, and no other stood before it. */
    private boolean mereDoubt;

    private long metEpoch;

    synchronized void told(Notice notice, long nowMillis) {
        long epoch = notice.getEpoch();
        boolean verdict = RepeatNumbers.isVerdict(notice);
        switch (notice.getKind()) {
            case SHORT, UNCONFIRMED -> {
                if (epoch < metEpoch || (epoch == metEpoch && verdict)) {
                    return;
                }
                unproved = null;
                if (!NoticeKinds.isAlarm(notice)) {
                    marked = new Warning(notice, nowMillis);
                } else {
                    mereDoubt = verdict
                            && notice.getKind() == Notice.Kind.UNCONFIRMED
                            && (alarm == null || (mereDoubt && alarm.notice().getEpoch() == epoch));
                    alarm = new Warning(notice, nowMillis);
                }
            }
            case MET, UNPROVED -> {
                metEpoch = notice.getKind() == Notice.Kind.MET ? Math.max(metEpoch, epoch) : metEpoch;
                if (marked != null && marked.notice().getEpoch() <= epoch && isFirst(marked, epoch)) {
                    unproved = marked;
                    marked = null;
                }
                unproved = unproved != null && unproved.notice().getEpoch() > metEpoch ? unproved : null;
                if (alarm != null && mereDoubt && alarm.notice().getEpoch() == metEpoch) {
                    alarm = null;
                }
            }
            case RESTORED -> end();
            case OPERATOR_SILENT, OVERRIDDEN, UNRECOGNIZED -> {}
        }
    }

    private static boolean isFirst(Warning warning, long epoch) {
        return RepeatNumbers.isVerdict(warning.notice()) || warning.notice().getEpoch() < epoch;
    }

    /** Whether a target's {@code met} ends an alarm. It says nothing of one from after its deadline. */
    public synchronized boolean isOwedByMet(long epoch, long deadlineMillis) {
        return alarm != null
                && alarm.notice().getEpoch() <= epoch
                && (RepeatNumbers.isVerdict(alarm.notice()) || alarm.toldMillis() <= deadlineMillis);
    }

    /** Whether readings that have power on the target in force at this time end a warning. */
    public synchronized boolean isOwedByProof(long provedMillis, int deadlineMillis, long nowMillis) {
        Warning last = alarm != null || marked == null || RepeatNumbers.isVerdict(marked.notice()) ? alarm : marked;
        last = last == null ? unproved : last;
        // A proof that is nearly too old would end a warning only for the next to begin, unless a repeat was spared.
        return last != null
                && last.toldMillis() <= provedMillis
                && (nowMillis - provedMillis <= Math.max(deadlineMillis / 2, deadlineMillis - LASTING_MILLIS)
                        || nowMillis - last.toldMillis() >= deadlineMillis * 3L / 2);
    }

    /** Whether an alarm stands that no notice of a later target, and no repeat that awaits meters, has followed. */
    public synchronized boolean isLastWordAnAlarm() {
        return alarm != null
                && (marked == null
                        || marked.toldMillis() <= alarm.toldMillis()
                        || (RepeatNumbers.isVerdict(marked.notice())
                                && marked.notice().getEpoch() <= alarm.notice().getEpoch()));
    }

    /** No warning stands any more. */
    public synchronized void end() {
        alarm = marked = unproved = null;
    }

    /** The newest notice that awaits meters, if it was told since this time. */
    public synchronized Optional<Notice> markedSince(long sinceMillis) {
        return Optional.ofNullable(marked)
                .filter(warning -> warning.toldMillis() >= sinceMillis)
                .map(Warning::notice);
    }
}
