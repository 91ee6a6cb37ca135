package tidewell.planner.survey;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.planner.tuning.SteeringTuning;
import tidewell.protocol.Aim;
import tidewell.protocol.log.PoolSettings;

/** The recent targets, and the corridor that they make. */
public final class RecentTargets {
    /** So many are always kept. Older ones are while a proof reaches back to them, up to twice what the settings allow. */
    private static final int REMEMBERED = 128;

    private static final int MAX_REMEMBERED = 4_096;
    private static final double PROVABLE_SECONDS = 16;

    /** Power counts as late, and not as unasked, for 12 s after its target was replaced. Slow units need the last 4 to stop. */
    private static final double LATELY_SECONDS = 8;

    private static final long AT_REST = -1;

    /** The next step of the target is foretold from this many earlier ones. */
    private static final int STEPS_RECALLED = 30;

    public static final class Target {
        public final long epoch;
        public final double watts;
        public final double bandWatts;
        public final double dueSeconds;
        public final double deadlineSeconds;

        // The pool's power since this was due, by the best guess. It steers, and proves nothing.
        private double highWatts = Double.NEGATIVE_INFINITY;
        private double lowWatts = Double.POSITIVE_INFINITY;

        /** Of this and all before it. Once the deadline has been lowered, an earlier target may outlast a later one. */
        private double latestDeadlineSeconds = Double.NEGATIVE_INFINITY;

        // How it came about, which holds again if a later one is withdrawn.
        private boolean amended;
        private double firstWatts;
        private int lastSign = 1;
        private @Nullable Aim aim;

        public Target(long epoch, double watts, double bandWatts, double dueSeconds, double deadlineSeconds) {
            this.epoch = epoch;
            this.watts = watts;
            this.bandWatts = bandWatts;
            this.dueSeconds = dueSeconds;
            this.deadlineSeconds = deadlineSeconds;
        }

        private Target withBand(double nextBandWatts) {
            var next = new Target(epoch, watts, nextBandWatts, dueSeconds, deadlineSeconds);
            next.amended = amended;
            next.firstWatts = firstWatts;
            next.lastSign = lastSign;
            next.aim = aim;
            return next;
        }

        public Aim aim() {
            return Objects.requireNonNullElse(aim, Aim.REST);
        }

        /** Any load is against a target of zero. */
        public boolean isOpposedBy(double loadWatts) {
            return loadWatts != 0 && loadWatts * watts <= 0;
        }

        /** 1 if power must still rise to come this near, -1 if it must fall, and 0 if it has been there. */
        public int stillToGo(double nearWatts) {
            return stillToGo(watts, nearWatts);
        }

        /** The same for another power, since this one was due. */
        public int stillToGo(double toWatts, double nearWatts) {
            return highWatts < toWatts - nearWatts ? 1 : lowWatts > toWatts + nearWatts ? -1 : 0;
        }
    }

    private final List<Target> targets = new ArrayList<>();
    private long firstSoughtEpoch = AT_REST;

    public void add(long epoch, Aim aim, PoolSettings settings, double dueSeconds, double deadlineSeconds) {
        add(new Target(epoch, aim.watts(), bandWatts(aim, settings), dueSeconds, deadlineSeconds));
        newest().aim = aim;
    }

    /** As if no later epoch had been added. */
    public void withdrawAfter(long epoch) {
        targets.removeIf(known -> known.epoch > epoch);
        if (!isEmpty() && newest().epoch == AT_REST) {
            targets.clear();
        }
        firstSoughtEpoch = Math.min(firstSoughtEpoch, epoch);
    }

    public Aim newestAim() {
        return isEmpty() ? Aim.REST : newest().aim();
    }

    private static double bandWatts(Aim aim, PoolSettings settings) {
        return Math.max(1, aim.bandWatts(settings));
    }

    /** A target that stands past its deadline is kept to the band that the pool has now. */
    public void followBand(PoolSettings settings, double nowSeconds) {
        if (isEmpty() || newest().aim == null || nowSeconds <= newest().deadlineSeconds) {
            return;
        }
        Target standing = newest();
        double bandWatts = bandWatts(newestAim(), settings);
        if (bandWatts != standing.bandWatts) {
            targets.removeLast();
            append(standing.withBand(bandWatts));
        }
    }

    void add(Target target) {
        double firstWatts = firstWatts();
        target.lastSign = target.watts == 0 ? lastSign() : target.watts > 0 ? 1 : -1;
        target.amended = targets.removeIf(known -> known.epoch >= target.epoch);
        boolean raised = target.watts * firstWatts >= 0 && Math.abs(target.watts) > Math.abs(firstWatts);
        target.firstWatts = target.amended && !raised ? firstWatts : target.watts;
        if (targets.isEmpty()) {
            // Before its first target a pool is at rest, so the way up from there is inside the corridor.
            targets.add(new Target(AT_REST, 0, 0, Double.NEGATIVE_INFINITY, Double.NEGATIVE_INFINITY));
        }
        while (targets.size() >= MAX_REMEMBERED
                || (targets.size() >= REMEMBERED
                        && targets.get(1).deadlineSeconds + PROVABLE_SECONDS < target.dueSeconds)) {
            targets.removeFirst();
        }
        append(target);
    }

    private void append(Target target) {
        target.latestDeadlineSeconds = Math.max(target.deadlineSeconds, newest().latestDeadlineSeconds);
        targets.add(target);
    }

    public void giveUpEarlier() {
        firstSoughtEpoch = newest().epoch;
    }

    /** Whether power should still be taken to it, if it has not been there. */
    public boolean isSought(Target target) {
        return target.epoch >= firstSoughtEpoch;
    }

    /** Whether the newest aim replaced an earlier one of the same epoch. */
    public boolean isNewestAmended() {
        return !isEmpty() && newest().amended;
    }

    /** The newest aim before it was lowered. A share can have been raised first. */
    public double firstWatts() {
        return isEmpty() ? 0 : newest().firstWatts;
    }

    /** The direction of the last aim that was not zero. */
    public int lastSign() {
        return isEmpty() ? 1 : newest().lastSign;
    }

    public boolean isEmpty() {
        return targets.isEmpty();
    }

    public Target newest() {
        return targets.getLast();
    }

    public Optional<Target> find(long epoch) {
        for (int i = targets.size() - 1; i >= 0; i--) {
            if (targets.get(i).epoch == epoch) {
                return Optional.of(targets.get(i));
            }
        }
        return Optional.empty();
    }

    /** The targets whose deadline is still to come, newest first. */
    public List<Target> open(double nowSeconds) {
        List<Target> open = new ArrayList<>();
        for (int i = targets.size() - 1; i >= 0 && targets.get(i).deadlineSeconds > nowSeconds; i--) {
            open.add(targets.get(i));
        }
        return open;
    }

    /** How much of the newest target has been asked without a break since a time. */
    public double lastingWatts(double sinceSeconds) {
        double sign = Math.signum(newest().watts);
        double watts = Double.POSITIVE_INFINITY;
        for (Target target : targets.reversed()) {
            watts = target.epoch == AT_REST ? watts : Math.min(watts, sign * target.watts);
            if (target.dueSeconds <= sinceSeconds) {
                break;
            }
        }
        return Math.max(0, watts);
    }

    /** Whether the target is high and steady, and the signal has not jumped lately. */
    public boolean isOnPlateau(double soldWatts, double nowSeconds) {
        for (int i = targets.size() - 1;
                i > 1 && targets.get(i).dueSeconds > nowSeconds - SteeringTuning.LASTING_SECONDS;
                i--) {
            if (Math.abs(stepWatts(i)) >= SteeringTuning.JUMP_SHARE * soldWatts) {
                return false;
            }
        }
        double watts = Math.abs(newest().watts);
        return watts >= SteeringTuning.PLATEAU_SHARE * soldWatts
                && lastingWatts(nowSeconds - SteeringTuning.PLATEAU_SECONDS) >= SteeringTuning.STEADY_SHARE * watts;
    }

    /** When the next target is due, if they keep their beat. */
    public double nextDueSeconds() {
        return 2 * newest().dueSeconds - targets.get(targets.size() - 2).dueSeconds;
    }

    /** How far the next target will most likely be from the newest, by how well recent steps foretold their next. */
    public double nextStepWatts() {
        int last = targets.size() - 1;
        double agreement = 0;
        double weight = 0;
        for (int i = Math.max(3, last - STEPS_RECALLED); i <= last; i++) {
            double before = stepWatts(i - 1);
            double after = stepWatts(i);
            // Each pair counts by its size and not by its square, so that one jump does not decide.
            double size = Math.max(Math.abs(before), Math.abs(after));
            if (size > 0) {
                agreement += before * after / size;
                weight += before * before / size;
            }
        }
        return weight == 0 ? 0 : Math.clamp(agreement / weight, 0, 1) * stepWatts(last);
    }

    /** How far a target is from the one before. */
    public double stepWatts(Target target) {
        return target.amended ? 0 : stepWatts(targets.lastIndexOf(target));
    }

    /** The part of the newest step that is no ramp. */
    public double jumpWatts() {
        return isNewestAmended() ? 0 : stepWatts(targets.size() - 1) - rampStepWatts();
    }

    /** How fast the target is ramping: by the lesser of its last two steps, if they agree. A jump is no ramp. */
    public double rampWattsPerSecond() {
        return rampStepWatts() / Math.max(Forecast.STEP_SECONDS, nextDueSeconds() - newest().dueSeconds);
    }

    private double rampStepWatts() {
        int last = targets.size() - 1;
        double before = last < 3 ? 0 : stepWatts(last - 1);
        return Math.clamp(stepWatts(last), Math.min(0, before), Math.max(0, before));
    }

    private double stepWatts(int index) {
        return targets.get(index).watts - targets.get(index - 1).watts;
    }

    public void observe(double watts, double nowSeconds) {

        for (int i = targets.size() - 1; i >= 0 && targets.get(i).latestDeadlineSeconds > nowSeconds; i--) {
            Target target = targets.get(i);
            if (target.deadlineSeconds > nowSeconds) {
                target.highWatts = Math.max(target.highWatts, watts);
                target.lowWatts = Math.min(target.lowWatts, watts);
            }
        }
    }

    /** The corridor's edge in the direction of the sign, if no new target comes and each band counts by this share. */
    public double edgeWatts(int sign, double bandShare, double atSeconds) {
        double edge = Double.NEGATIVE_INFINITY;
        for (int i = targets.size() - 1; i >= 0; i--) {
            Target target = targets.get(i);
            edge = Math.max(edge, sign * target.watts + bandShare * target.bandWatts);
            if (target.deadlineSeconds <= atSeconds) {
                break;
            }
        }
        return sign * edge;
    }

    /** The furthest that was lately asked in the direction of the sign. It is positive. */
    public double latelyWatts(int sign, double nowSeconds) {
        double watts = 0;
        for (int i = targets.size() - 1; i >= 0; i--) {
            watts = Math.max(watts, sign * targets.get(i).watts);
            if (targets.get(i).dueSeconds <= nowSeconds - LATELY_SECONDS) {
                break;
            }
        }
        return watts;
    }

    /** The same edge, of only those targets that belong to the corridor throughout a span of time. */
    public double lastingEdgeWatts(int sign, double bandShare, double fromSeconds, double toSeconds) {
        double edge = Double.NEGATIVE_INFINITY;
        for (Target target : targets.reversed()) {
            if (target.dueSeconds <= fromSeconds) {
                edge = Math.max(edge, sign * target.watts + bandShare * target.bandWatts);
            }
            if (target.deadlineSeconds <= toSeconds) {
                break;
            }
        }
        return sign * edge;
    }
}
