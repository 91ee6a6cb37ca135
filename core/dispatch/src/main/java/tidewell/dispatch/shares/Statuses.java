package tidewell.dispatch.shares;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import tidewell.dispatch.wire.ShardStatus;
import tidewell.planner.model.Figures;
import tidewell.planner.model.LateBaselines;
import tidewell.planner.model.UnheardBaseline;
import tidewell.planner.model.WithheldByGrid;
import tidewell.protocol.Shards;

/** A shard's figures on their way to its pool, and the pool's figures as their sum. */
public final class Statuses {
    private Statuses() {}

    public static ShardStatus.Builder of(Figures figures) {
        var status = ShardStatus.newBuilder()
                .setDeliveredW(figures.deliveredWatts())
                .setBaselineW(figures.baselineWatts())
                .setHeldW(figures.heldWatts())
                .setUncoveredW(figures.uncoveredWatts())
                .setUnread(figures.unread())
                .setUnreadW(figures.unreadWatts())
                .setUp(of(figures.up()))
                .setDown(of(figures.down()));
        figures.unheardBaseline().map(Statuses::of).ifPresent(status::setUnheardBaseline);
        figures.makers()
                .forEach(maker -> status.addMakersBuilder()
                        .setName(maker.name())
                        .setAnswering(maker.answering())
                        .setSilent(maker.silent())
                        .setSetAside(maker.setAside()));
        figures.suspects()
                .forEach(suspect -> status.addSuspectsBuilder()
                        .setUnit(suspect.unit())
                        .setTrouble(suspect.trouble().name()));
        return status;
    }

    private static ShardStatus.UnheardBaseline of(UnheardBaseline unheard) {
        return ShardStatus.UnheardBaseline.newBuilder()
                .setWatts(unheard.watts())
                .setDoubtW(unheard.doubtWatts())
                .setUnknownUnits(unheard.unknownUnits())
                .setSpreadW(unheard.spreadWatts())
                .addAllLateDoubtW(unheard.late().doubtWattsByAge())
                .setLeavingUnits(unheard.leaving().units())
                .setLeavingW(unheard.leaving().watts())
                .setMembers(unheard.members())
                .build();
    }

    private static UnheardBaseline read(ShardStatus.UnheardBaseline unheard) {
        return new UnheardBaseline(
                unheard.getWatts(),
                unheard.getDoubtW(),
                unheard.getUnknownUnits(),
                unheard.getSpreadW(),
                new LateBaselines(unheard.getLateDoubtWList()),
                new UnheardBaseline.Leaving(unheard.getLeavingUnits(), unheard.getLeavingW()),
                unheard.getMembers());
    }

    private static Optional<UnheardBaseline> unheardBaseline(List<ShardStatus> shards) {
        return shards.stream().allMatch(ShardStatus::hasUnheardBaseline)
                ? shards.stream().map(shard -> read(shard.getUnheardBaseline())).reduce(UnheardBaseline::plus)
                : Optional.empty();
    }

    private static ShardStatus.Direction.Builder of(Figures.Direction way) {
        return ShardStatus.Direction.newBuilder()
                .setUsableW(way.usableWatts())
                .setFirmW(way.firmWatts())
                .setLastingW(way.lastingWatts())
                .setInTimeW(way.inTimeWatts())
                .setUntestedW(way.untestedWatts())
                .setWithheld(Aggregates.of(way.withheld()))
                .setEnergyWh(way.energyWattHours())
                .setSellableQuarterHourW(way.sellableQuarterHourWatts())
                .setSellableFourHoursW(way.sellableFourHoursWatts());
    }

    /** A shard's figures, so long after they were sent. */
    static ShardStatus olderBy(ShardStatus last, long millis) {
        return last.hasUnheardBaseline()
                ? last.toBuilder()
                        .setUnheardBaseline(of(read(last.getUnheardBaseline()).olderBy(millis)))
                        .build()
                : last;
    }

    /** What is left to say of a shard that is out of reach: its units count as silent. */
    static ShardStatus lost(ShardStatus last, long heldWatts) {
        var lost = ShardStatus.newBuilder().setHeldW(heldWatts);
        if (last.hasUnheardBaseline()) {
            lost.setUnheardBaseline(of(read(last.getUnheardBaseline()).allSilent(last.getBaselineW())));
        }
        last.getMakersList()
                .forEach(maker -> lost.addMakersBuilder()
                        .setName(maker.getName())
                        .setSilent(maker.getAnswering() + maker.getSilent()));
        return lost.build();
    }

    static Figures sum(List<ShardStatus> shards, long targetWatts) {
        var byName = new TreeMap<String, Figures.Maker>();
        shards.stream()
                .flatMap(shard -> shard.getMakersList().stream())
                .forEach(maker -> byName.merge(
                        maker.getName(),
                        new Figures.Maker(
                                maker.getName(), maker.getAnswering(), maker.getSilent(), maker.getSetAside()),
                        Statuses::plus));
        List<Figures.Maker> makers = List.copyOf(byName.values());
        int answering = makers.stream().mapToInt(Figures.Maker::answering).sum();
        return new Figures(
                answering + makers.stream().mapToInt(Figures.Maker::silent).sum(),
                answering,
                total(shards, ShardStatus::getDeliveredW),
                total(shards, ShardStatus::getBaselineW),
                total(shards, ShardStatus::getHeldW),
                sum(shards, ShardStatus::getUp, Math.max(0, targetWatts)),
                sum(shards, ShardStatus::getDown, Math.max(0, -targetWatts)),
                makers,
                shards.stream()
                        .flatMap(shard -> shard.getSuspectsList().stream())
                        .flatMap(Statuses::suspect)
                        .limit(Figures.MAX_SUSPECTS)
                        .toList(),
                total(shards, ShardStatus::getUncoveredW),
                shards.stream().mapToInt(ShardStatus::getUnread).sum(),
                total(shards, ShardStatus::getUnreadW),
                unheardBaseline(shards),
                Optional.empty());
    }

    private static Figures.Maker plus(Figures.Maker one, Figures.Maker other) {
        return new Figures.Maker(
                one.name(),
                one.answering() + other.answering(),
                one.silent() + other.silent(),
                one.setAside() + other.setAside());
    }

    /**
     * Each shard allows for the loss of its own worst maker, so the sum errs on the safe side. Where the loss of a whole shard
     * would be worse still, all that is firm shrinks in that proportion.
     */
    private static Figures.Direction sum(
            List<ShardStatus> shards, Function<ShardStatus, ShardStatus.Direction> way, long usedWatts) {
        List<ShardStatus.Direction> parts = shards.stream().map(way).toList();
        long usableWatts = total(parts, ShardStatus.Direction::getUsableW);
        long firmWatts = total(parts, ShardStatus.Direction::getFirmW);
        long largestWatts = parts.stream()
                .mapToLong(ShardStatus.Direction::getUsableW)
                .max()
                .orElse(0);
        double kept = parts.size() >= Shards.LEAST_TO_SPARE_ONE && usableWatts - largestWatts < firmWatts
                ? (double) (usableWatts - largestWatts) / firmWatts
                : 1;
        return new Figures.Direction(
                usableWatts,
                Math.round(kept * firmWatts),
                Math.max(0, usableWatts - usedWatts),
                Math.round(kept * total(parts, ShardStatus.Direction::getLastingW)),
                Math.round(kept * total(parts, ShardStatus.Direction::getInTimeW)),
                total(parts, ShardStatus.Direction::getEnergyWh),
                Math.round(kept * total(parts, ShardStatus.Direction::getSellableQuarterHourW)),
                Math.round(kept * total(parts, ShardStatus.Direction::getSellableFourHoursW)),
                Math.round(kept * total(parts, ShardStatus.Direction::getUntestedW)),
                parts.stream()
                        .map(part -> Aggregates.read(part.getWithheld()))
                        .reduce(WithheldByGrid.NONE, WithheldByGrid::plus));
    }

    /** Leaves out a trouble that only a later release knows. */
    private static Stream<Figures.Suspect> suspect(ShardStatus.Suspect suspect) {
        return Arrays.stream(Figures.Trouble.values())
                .filter(trouble -> trouble.name().equals(suspect.getTrouble()))
                .map(trouble -> new Figures.Suspect(suspect.getUnit(), trouble));
    }

    private static <T> long total(List<T> parts, ToLongFunction<T> figure) {
        return parts.stream().mapToLong(figure).sum();
    }
}
