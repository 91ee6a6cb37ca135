package tidewell.node.oncall;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.Placement;
import tidewell.catalog.wire.PoolRow;
import tidewell.common.Words;
import tidewell.desk.fleet.OrderJson;
import tidewell.dispatch.status.Condition;
import tidewell.dispatch.status.LackOfCover;
import tidewell.dispatch.status.MeterSumQuality;
import tidewell.dispatch.status.PoolFinding;
import tidewell.dispatch.status.PoolStatus;
import tidewell.dispatch.wire.Alarm;
import tidewell.node.api.AlarmView;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.ReplicaSighting;
import tidewell.planner.figures.Rebalance;
import tidewell.planner.model.AnnouncedBaseline;
import tidewell.planner.model.Figures;
import tidewell.protocol.Award;
import tidewell.protocol.Orders;
import tidewell.protocol.Pools;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.PoolSettings;
import tidewell.replication.ReplicaStatus;

/**
 * A pool as one replica sees it. Power is positive for upward regulation, whatever the operator's convention.
 *
 * @param coordinator a node, or -1
 * @param conditions each {@link Condition} that holds, worst first
 * @param findings what needs a person, and then the advice
 * @param alarm the one that stands
 * @param order the control room's, while it overrides the operator
 * @param phase starting, asking (the restart rule), catching_up or current
 * @param waitingFor the nodes whose answer the restart rule still needs
 * @param voters a dead replica is none until it is back.
 * @param targetStands the pool follows its last target.
 * @param atRest the pool has wound down, and commands nothing.
 * @param whole the replica holds every sealed segment
 * @param quality of delivery and baseline: good, partial, unknown or silent
 */
public record PoolView(
        String pool,
        List<Integer> replicas,
        int coordinator,
        boolean ready,
        List<String> conditions,
        List<Judged> findings,
        @Nullable AlarmView alarm,
        @Nullable OrderJson order,
        String phase,
        List<Integer> waitingFor,
        List<Integer> voters,
        boolean whole,
        long enrolmentVersion,
        int units,
        int answering,
        int unstoredUnits,
        long token,
        long epoch,
        int revision,
        long seq,
        double soldKw,
        double targetKw,
        boolean targetStands,
        boolean atRest,
        double meanTargetKw,
        double scheduledKw,
        long targetAgeMs,
        double bandKw,
        double deliveredKw,
        double baselineKw,
        @Nullable BaselineAhead baselineAhead,
        String quality,
        double heldKw,
        double uncoveredKw,
        double shortKw,
        double rebalanceKw,
        Direction up,
        Direction down,
        List<Figures.Maker> makers,
        List<Suspect> suspects) {

    private static final Figures.Direction NOTHING = new Figures.Direction(0, 0, 0, 0, 0, 0, 0, 0);
    private static final Figures NO_FIGURES = new Figures(0, 0, 0, 0, 0, NOTHING, NOTHING, List.of());

    public PoolView {
        findings = Objects.requireNonNullElse(findings, List.of());
    }

    boolean isMostlyHeard() {
        return ready && answering > units / 2;
    }

    /** See {@link PoolFinding}. */
    public record Judged(String cause, String severity, double kw, String origin) {
        static Judged of(PoolFinding finding) {
            return new Judged(
                    Words.of(finding.cause()), Words.of(finding.severity()), kilo(finding.watts()), finding.origin());
        }

        PoolFinding.Cause known() {
            return PoolFinding.Cause.valueOf(cause.toUpperCase(Locale.ROOT));
        }
    }

    /** See {@link AnnouncedBaseline}. */
    public record BaselineAhead(String at, double kw, double errorKw) {
        static BaselineAhead of(AnnouncedBaseline baseline) {
            return new BaselineAhead(
                    Instant.ofEpochSecond(baseline.atSecond()).toString(),
                    kilo(baseline.watts()),
                    kilo(baseline.errorWatts()));
        }
    }

    /** See {@link Figures.Suspect}. */
    public record Suspect(String unit, String trouble) {
        static Suspect of(Figures.Suspect suspect) {
            return new Suspect(suspect.unit(), Words.of(suspect.trouble()));
        }
    }

    /**
     * See {@link Figures.Direction}.
     *
     * @param lacks the {@link LackOfCover} while it is not covered.
     */
    public record Direction(
            double soldKw,
            double usableKw,
            double inTimeKw,
            double firmKw,
            double reserveKw,
            double lastingKw,
            boolean covered,
            @Nullable String lacks,
            double energyKwh,
            double sellableQuarterHourKw,
            double sellableFourHoursKw,
            double withheldKw,
            List<String> limitedAreas) {
        static Direction of(Figures.Direction way, long soldWatts, Optional<PoolStatus> status, int sign) {
            return new Direction(
                    kilo(soldWatts),
                    kilo(way.usableWatts()),
                    kilo(way.inTimeWatts()),
                    kilo(way.firmWatts()),
                    kilo(way.reserveWatts()),
                    kilo(way.lastingWatts()),
                    status.filter(it -> it.covered(sign)).isPresent(),
                    status.flatMap(it -> it.lack(sign)).map(Words::of).orElse(null),
                    kilo(way.energyWattHours()),
                    kilo(way.sellableQuarterHourWatts()),
                    kilo(way.sellableFourHoursWatts()),
                    kilo(way.withheld().watts()),
                    way.withheld().names());
        }
    }

    /**
     * All that a view is made from.
     *
     * @param asOfMillis see {@link ReplicaSighting#alikeSinceMillis}
     */
    record Basis(
            Optional<ReplicaSighting> seen,
            long asOfMillis,
            Placement placement,
            Optional<Alarm> alarm,
            int unitsIfSplit) {
        static Basis of(HostedPool hosted, Directory directory, long nowMillis) {
            Optional<ReplicaSighting> seen = hosted.sighting();
            return new Basis(
                    seen,
                    seen.map(it -> it.alikeSinceMillis(nowMillis)).orElse(0L),
                    hosted.placement(),
                    hosted.watchdog().flatMap(watchdog -> watchdog.episode().open()),
                    directory
                            .poolRow(hosted.placement().pool())
                            .map(PoolView::unitsIfSplit)
                            .orElse(0));
        }
    }

    static PoolView of(Basis basis) {
        Optional<ReplicaSighting> seen = basis.seen();
        long nowMillis = basis.asOfMillis();
        Optional<ReplicaStatus> log = seen.map(ReplicaSighting::log);
        Optional<PoolStatus> status = seen.flatMap(it -> it.shown(nowMillis));
        PoolSettings settings =
                status.map(PoolStatus::settings).orElse(basis.placement().settings());
        Figures figures = status.map(PoolStatus::figures).orElse(NO_FIGURES);
        long targetWatts = status.map(PoolStatus::targetWatts).orElse(0L);
        Award award = status.map(PoolStatus::award).orElse(new Award(settings.getSoldW(), settings.getSoldW()));
        return new PoolView(
                settings.getName(),
                basis.placement().replicas(),
                log.map(ReplicaStatus::leader).orElse(ReplicatedLog.NOBODY),
                seen.filter(it -> it.serves(nowMillis)).isPresent(),
                seen
                        .flatMap(it -> it.current(nowMillis))
                        .map(PoolStatus::conditions)
                        .orElse(Set.of(Condition.NO_COORDINATOR))
                        .stream()
                        .map(Words::of)
                        .toList(),
                seen.flatMap(it -> it.current(nowMillis)).map(PoolStatus::findings).orElse(List.of()).stream()
                        .map(Judged::of)
                        .toList(),
                basis.alarm()
                        .map(alarm -> AlarmView.of(settings.getName(), alarm))
                        .orElse(null),
                status.map(PoolStatus::order)
                        .filter(Orders::overrides)
                        .map(OrderJson::of)
                        .orElse(null),
                log.map(it -> Words.of(it.phase())).orElse("starting"),
                log.map(ReplicaStatus::waitingFor).orElse(List.of()),
                log.map(ReplicaStatus::voters).orElse(List.of()),
                seen.filter(ReplicaSighting::whole).isPresent(),
                status.map(PoolStatus::enrolmentVersion).orElse(0L),
                Math.max(figures.units(), basis.unitsIfSplit()),
                figures.answering(),
                status.map(PoolStatus::unstoredUnits).orElse(0),
                log.map(ReplicaStatus::term).orElse(0L),
                status.map(PoolStatus::epoch).orElse(0L),
                status.map(PoolStatus::revision).orElse(0),
                status.map(PoolStatus::seq).orElse(0L),
                kilo(settings.getSoldW()),
                kilo(targetWatts),
                status.filter(PoolStatus::targetStands).isPresent(),
                status.filter(PoolStatus::atRest).isPresent(),
                kilo(status.map(PoolStatus::meanTargetWatts).orElse(0L)),
                kilo(status.map(PoolStatus::scheduledWatts).orElse(0L)),
                status.map(PoolStatus::targetAgeMillis).orElse(0L),
                kilo(Math.round(Pools.bandWatts(settings, targetWatts))),
                kilo(figures.deliveredWatts()),
                kilo(figures.baselineWatts()),
                figures.announced().map(BaselineAhead::of).orElse(null),
                status.map(PoolStatus::quality).orElse(MeterSumQuality.SILENT).word(),
                kilo(figures.heldWatts()),
                kilo(figures.uncoveredWatts()),
                kilo(status.map(PoolStatus::shortWatts).orElse(0L)),
                kilo(Rebalance.watts(figures.up(), figures.down(), settings.getSoldW())),
                Direction.of(figures.up(), award.upWatts(), status, 1),
                Direction.of(figures.down(), award.downWatts(), status, -1),
                figures.makers(),
                figures.suspects().stream().map(Suspect::of).toList());
    }

    /**
     * No log counts a unit that is on its way to a shard, and a shard's figures may never have come. So a pool with shards has
     * the catalog's count.
     */
    static int unitsIfSplit(PoolRow pool) {
        return pool.getSettings().getShardsCount() > 0 ? pool.getUnits() : 0;
    }

    boolean is(Condition condition) {
        return conditions.contains(Words.of(condition));
    }

    /** The finding that its alarm makes, unless that is a passing doubt. */
    Optional<Judged> alarmFinding() {
        return findings.stream().filter(finding -> finding.known().isAlarm()).findFirst();
    }

    boolean hasGoodFigures() {
        return MeterSumQuality.GOOD.word().equals(quality);
    }

    boolean covered() {
        return up.covered() && down.covered();
    }

    private static double kilo(long value) {
        return value / 1_000.0;
    }
}
