package tidewell.checker;

import static tidewell.checker.Rules.SECOND_MICROS;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidewell.checker.Findings.RowDoubt;
import tidewell.checker.UnitHistory.Command;
import tidewell.checker.UnitHistory.Delivery;
import tidewell.checker.UnitHistory.Outcome;
import tidewell.scenario.Event;
import tidewell.scenario.UnitFault;

/** Promise 2 and the sanity of commands and delivery records, as far as one unit's rows can show them. */
final class UnitCheck {
    /** More commands than this within the window are over two a second, with slack for jitter. */
    private static final int MAX_COMMANDS_IN_WINDOW = 20;

    private static final double RATE_WINDOW_MICROS = 9.5 * SECOND_MICROS;
    private static final double MAX_IN_FORCE_MILLIS = 10_200;
    private static final double FALL_MICROS = 2.0 * SECOND_MICROS;
    private static final double MAX_SHARE_OF_SWING = 1.1;
    /** Allows for the drift of the clock by which a unit keeps its gap. */
    private static final double LEAST_SHARE_OF_GAP = 0.99;

    private static final double HASTY_SHARE_OF_LATENCY = 0.7;

    private final Drill drill;
    private final UnitHistory history;
    private final PoolSummary tokens;
    private final Summary summary;
    private final PoolSummary pool;
    private final EnergyIntervals intervals;

    private @Nullable Revision appliedRevision;
    private double appliedMicros;
    private double recordEndedMicros = Double.POSITIVE_INFINITY;
    private double appliedWatts;
    private double changedMicros = Double.NEGATIVE_INFINITY;
    private long lastEpoch = Cell.NONE;
    private int lastShard;

    /** {@code tokens} knows when each token was first heard in this unit's pool. */
    UnitCheck(Drill drill, UnitHistory history, PoolSummary tokens, Summary into) {
        this.drill = drill;
        this.history = history;
        this.tokens = tokens;
        summary = into;
        pool = into.pool(history.pool());
        intervals = EnergyIntervals.of(drill);
    }

    void run() {
        double[] arrivals = new double[history.revisions().size()];
        int count = 0;
        for (var entry : history.revisions().entrySet()) {
            Revision revision = entry.getKey();
            double arrived = firstArrival(entry.getValue().commands());
            if (Double.isFinite(arrived)) {
                arrivals[count++] = arrived;
                double micros = drill.operatorMicros(history.number(), arrived);
                pool.log(entry.getValue().commands().getFirst().shard())
                        .arrivals
                        .merge(revision, new LogSummary.Span(micros, micros), LogSummary.Span::cover);
            }
            for (Command command : entry.getValue().commands()) {
                checkShard(revision, command);
                if (command.outcome() == Outcome.APPLIED) {
                    checkGap(revision, command);
                    checkOrder(revision, command);
                    checkFence(revision, command);
                    checkDelay(revision, command);
                } else if (command.outcome() == Outcome.REFUSED) {
                    noteRefusal(revision, command);
                }
            }
            if (revision.equals(appliedRevision)) {
                entry.getValue().fallJoules().forEach(this::countFall);
            }
            checkRecords(revision, entry.getValue().recorded());
        }
        summary.sentCommands += count;
        summary.commandedUnits += count > 0 ? 1 : 0;
        checkRate(Arrays.copyOf(arrivals, count));
    }

    private static double firstArrival(List<Command> copies) {
        double first = Double.POSITIVE_INFINITY;
        for (Command copy : copies) {
            first = copy.arrivedMicros() < first ? copy.arrivedMicros() : first;
        }
        return first;
    }

    /** Commands come here in (epoch, revision) order, so their times must be in order too. */
    private void checkOrder(Revision revision, Command command) {
        if (appliedRevision != null && (revision.equals(appliedRevision) || command.handledMicros() < appliedMicros)) {
            summary.findings.breach(
                    Promise.FENCED, appliedRevision.of(history.name()) + ": applied twice, or after a later command");
        }
        appliedRevision = revision;
        appliedMicros = command.handledMicros();
    }

    private void checkFence(Revision revision, Command command) {
        LogSummary.Use use = new LogSummary.Use(
                drill.operatorMicros(history.number(), command.handledMicros()), history.name(), revision);
        if (Double.isFinite(use.micros())) {
            checkToken(LogSummary.NO_SHARD, command.token(), use);
            if (command.shard() != LogSummary.NO_SHARD) {
                checkToken(command.shard(), command.shardToken(), use);
            }
        }
    }

    private void checkToken(int shard, long token, LogSummary.Use use) {
        if (!Objects.requireNonNull(tokens.logs.get(shard)).isFencedOut(shard, token, use, summary.findings)) {
            pool.log(shard).applied(token, use);
        }
    }

    /** A unit may move, but its new shard starts in a later epoch. Its order of commands then fences the old one. */
    private void checkShard(Revision revision, Command command) {
        if (lastEpoch != Cell.NONE && command.shard() != lastShard) {
            doubtIf(revision.epoch() == lastEpoch, RowDoubt.TWO_SHARDS, revision);
            pool.log(command.shard()).tookUnits = true;
        }
        lastEpoch = revision.epoch();
        lastShard = command.shard();
    }

    private void checkGap(Revision revision, Command command) {
        if (command.setpointWatts() != appliedWatts && command.setpointWatts() != 0) {
            double leastMicros =
                    LEAST_SHARE_OF_GAP * 1000 * history.unit().nameplate().commandGapMillis();
            doubtIf(
                    leastMicros > 0
                            && command.handledMicros() - changedMicros < leastMicros
                            && !mayHaveRebooted(changedMicros, command.handledMicros()),
                    RowDoubt.TOO_SOON,
                    revision);
            changedMicros = command.handledMicros();
        }
        appliedWatts = command.setpointWatts();
    }

    private boolean mayHaveRebooted(double sinceMicros, double untilMicros) {
        return drill.scenario.unitEvents().stream()
                .anyMatch(event ->
                        (event.fault() instanceof UnitFault.Trip || event.fault() instanceof UnitFault.AgentDies)
                                && event.units().covers(history.unit().nameplate())
                                && sinceMicros <= drill.clock(event.atSeconds() + EventCheck.SLACK_SECONDS)
                                && untilMicros >= drill.clock(drill.endSeconds(event) - EventCheck.SLACK_SECONDS));
    }

    private void checkDelay(Revision revision, Command command) {
        double delayMillis = (command.handledMicros() - command.arrivedMicros()) / 1000;
        doubtIf(Double.isNaN(command.handledMicros()) || delayMillis < 0, RowDoubt.EARLY, revision);
        summary.appliedCommands++;
        summary.hastyCommands +=
                delayMillis < HASTY_SHARE_OF_LATENCY * history.unit().latencyMillis() ? 1 : 0;
    }

    private void noteRefusal(Revision revision, Command command) {
        List<Event> events = drill.scenario.events();
        for (int i = 0; i < events.size(); i++) {
            double afterSeconds =
                    drill.seconds(command.handledMicros()) - events.get(i).atSeconds();
            if (afterSeconds >= -1
                    && afterSeconds <= 5
                    && events.get(i) instanceof Event.OnUnits event
                    && event.fault() instanceof UnitFault.Replay
                    && event.units().covers(history.unit().nameplate())) {
                pool.log(command.shard()).refused(i, revision);
            }
        }
    }

    private void checkRecords(Revision revision, List<Delivery> records) {
        double swingWatts = (double) history.unit().nameplate().dischargeWatts()
                + history.unit().nameplate().chargeWatts();
        boolean applied = revision.equals(appliedRevision);
        for (int i = 0; i < records.size(); i++) {
            Delivery delivery = records.get(i);
            double trueWatts = delivery.watts() / history.unit().hardware().meterGain();
            boolean plausible = Math.abs(trueWatts) <= MAX_SHARE_OF_SWING * swingWatts;
            boolean brief = delivery.inForceMillis() <= MAX_IN_FORCE_MILLIS;
            doubtIf(!applied, RowDoubt.UNCOMMANDED, revision);
            doubtIf(i > 0, RowDoubt.REPEATED, revision);
            doubtIf(!plausible, RowDoubt.OVERSIZED, revision);
            doubtIf(!brief, RowDoubt.OVERLONG, revision);
            if (applied && Double.isFinite(trueWatts + delivery.inForceMillis() + appliedMicros)) {
                intervals.spread(
                        trueWatts / 1000, appliedMicros, delivery.inForceMillis() * 1000, pool.recordedKwSeconds);
                recordEndedMicros = appliedMicros + delivery.inForceMillis() * 1000;
            }
        }
    }

    /** As a statement does. A battery goes on for a moment after its lease, and the next record counts that. */
    private void countFall(long joules) {
        double fromMicros = Math.min(recordEndedMicros, appliedMicros);
        double forMicros = Math.clamp(appliedMicros - fromMicros, 1_000, FALL_MICROS);
        double kwSeconds = (double) joules / 1000 / history.unit().hardware().meterGain();
        if (Double.isFinite(fromMicros)) {
            intervals.spread(kwSeconds * SECOND_MICROS / forMicros, fromMicros, forMicros, pool.recordedKwSeconds);
        }
    }

    private void checkRate(double[] arrivals) {
        Arrays.sort(arrivals);
        for (int i = MAX_COMMANDS_IN_WINDOW; i < arrivals.length; i++) {
            if (arrivals[i] - arrivals[i - MAX_COMMANDS_IN_WINDOW] < RATE_WINDOW_MICROS) {
                summary.findings.doubt(RowDoubt.FLOODED, history.name());
                return;
            }
        }
    }

    private void doubtIf(boolean wrong, RowDoubt kind, Revision revision) {
        if (wrong) {
            summary.findings.doubt(kind, revision.of(history.name()));
        }
    }
}
