package tidewell.desk.record.http;

import static tidewell.settlement.query.Times.SECOND_MICROS;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.desk.offer.PastConditions;
import tidewell.desk.offer.PastConditions.Step;
import tidewell.desk.offer.PastConditions.Stretch;
import tidewell.protocol.AddedRatings;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.Award;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Prequalification;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Selection;

/** Reads a pool's {@link PastConditions} from its own log's record. */
final class ConditionsScan {
    private static final int LATELY_QUARTERS = 2 * 96;

    private final List<Step> changed = new ArrayList<>();
    private final List<Step> joined = new ArrayList<>();
    private final List<Step> withheld = new ArrayList<>();

    /** By their start. One that is stopped is logged again, with an earlier end. */
    private final Map<Long, Stretch> tests = new TreeMap<>();

    /** The newest that have a revision. */
    private final Deque<Long> quarters = new ArrayDeque<>();

    private ConditionsScan() {}

    static PastConditions since(long askedMicros, PoolRecord record) throws IOException {
        long fromMicros = record.scan(Selection.ALL).retainedSince(Math.max(0, askedMicros));
        Scan scan = record.scan(Selection.period(fromMicros, Long.MAX_VALUE));
        var found = new ConditionsScan();
        scan.poolRevisionsAndSettings(found::note);
        scan.changes(change -> {
            step(change, AddedRatings.Kind.CHANGED).ifPresent(found.changed::add);
            step(change, AddedRatings.Kind.JOINED).ifPresent(found.joined::add);
        });
        return new PastConditions(
                Math.ceilDiv(fromMicros, SECOND_MICROS),
                found.quarters.isEmpty() ? 0 : found.quarters.getFirst(),
                found.changed,
                found.joined,
                found.withheld,
                List.copyOf(found.tests.values()));
    }

    private static Optional<Step> step(Change change, AddedRatings.Kind kind) {
        return Optional.of(AddedRatings.in(change, kind))
                .filter(ratings -> !ratings.equals(AddedRatings.NONE))
                .map(ratings -> new Step(
                        change.getTakenUs() / SECOND_MICROS,
                        ratings.dischargeWatts() / 1e3,
                        ratings.chargeWatts() / 1e3));
    }

    /** A quarter-hour covered no more than its first moment allowed, so the limits of that moment do for all of it. */
    private void note(Allocation revision, PoolSettings settings) {
        long second = revision.getProposedUs() / SECOND_MICROS;
        long quarter = second - second % Award.QUARTER_SECONDS;
        if (quarters.isEmpty() || quarter != quarters.getLast()) {
            quarters.addLast(quarter);
            if (quarters.size() > LATELY_QUARTERS) {
                quarters.removeFirst();
            }
            var step = new Step(quarter, withheldKw(settings, 1, second), withheldKw(settings, -1, second));
            if (step.upKw() > 0 || step.downKw() > 0) {
                withheld.add(step);
            }
        }
        Prequalification test = settings.getPrequalification();
        if (second < Prequalifications.backSecond(test)) {
            tests.put(
                    test.getFromS(),
                    new Stretch(Prequalifications.leavingSecond(test), Prequalifications.backSecond(test)));
        } else if (test.getStopped()) {
            tests.computeIfPresent(
                    test.getFromS(), (_, was) -> new Stretch(was.fromSecond(), Prequalifications.backSecond(test)));
        }
    }

    private static double withheldKw(PoolSettings settings, int sign, long second) {
        return settings.getLimitsList().stream()
                        .map(limit -> AreaLimits.side(limit, sign))
                        .mapToDouble(side -> {
                            long watts = AreaLimits.wattsAt(side.getLimit(), second);
                            return watts == AreaLimits.NONE
                                    ? 0
                                    : Math.max(0, (double) side.getRatedW() - (double) watts * side.getPart());
                        })
                        .sum()
                / 1e3;
    }
}
