package tidewell.catalog.edit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.ShardTree;
import tidewell.catalog.wire.FoundUnit;
import tidewell.catalog.wire.PoolRow;
import tidewell.catalog.wire.PrequalificationEdit;
import tidewell.catalog.wire.UnitRow;
import tidewell.common.InputException;
import tidewell.common.Labels;
import tidewell.common.Numbers;
import tidewell.common.TextFiles;
import tidewell.protocol.AddedRatings;
import tidewell.protocol.Award;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Prequalification;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;

/** Begins, stops and forgets a pool's test. */
final class PrequalificationEditor {
    /** The pool's settings list them, and go into each segment of its record. */
    private static final int MAX_UNITS_IN_GROUP = 20_000;

    private final CatalogDraft draft;
    private final RequestTally tally;
    private final PrequalificationEdit request;
    private final PoolRow pool;
    private final Prequalification present;

    PrequalificationEditor(CatalogDraft draft, RequestTally tally, PrequalificationEdit request) {
        this.draft = draft;
        this.tally = tally;
        this.request = request;
        pool = draft.base()
                .directory()
                .poolRow(request.getPool())
                .filter(Directory::isPool)
                .orElseThrow(() -> new InputException(
                        "there is no pool " + TextFiles.quote(request.getPool()) + ". See `tidewell pools list`."));
        present = pool.getSettings().getPrequalification();
    }

    void apply() {
        draft.concerns(request.getPool());
        boolean over = request.getNowS() >= Prequalifications.backSecond(present);
        if (request.hasBegin() && !isRepeat()) {
            if (!over) {
                throw refusal("has a test until %s. Wait for it, or end it with `tidewell prequalify --pool %s --stop`."
                        .formatted(Instant.ofEpochSecond(Prequalifications.backSecond(present)), request.getPool()));
            }
            if (present.getUnits() > 0 && !present.getStopped()) {
                throw refusal(
                        "has a test of %s that has not been judged. Run its command again, or forget it with `tidewell prequalify --pool %s --stop`."
                                .formatted(
                                        present.getGroup().isEmpty()
                                                ? "all its units"
                                                : "group " + TextFiles.quote(present.getGroup()),
                                        request.getPool()));
            }
            Prequalification prequalification = begun();
            settings().setPrequalification(prequalification);
            tally.changed(
                    "begun",
                    () -> "test %d units of %s from %s until %s"
                            .formatted(
                                    prequalification.getUnits(),
                                    request.getPool(),
                                    Instant.ofEpochSecond(prequalification.getFromS()),
                                    Instant.ofEpochSecond(prequalification.getUntilS())));
        } else if (request.hasStopFromS()
                && request.getStopFromS() == present.getFromS()
                && request.getNowS() < present.getUntilS()) {
            settings().getPrequalificationBuilder().setUntilS(request.getNowS()).setStopped(true);
            tally.changed("stopped", () -> "stop the test of " + request.getPool());
        } else if (request.hasForgetFromS() && request.getForgetFromS() == present.getFromS() && over) {
            settings().clearPrequalification();
            tally.changed("forgotten", () -> "forget the test of " + request.getPool());
        } else {
            tally.unchanged();
        }
    }

    /** Until it is forgotten, so that a command which was killed can still judge it. */
    private boolean isRepeat() {
        return !present.getStopped()
                && present.getGroup().equals(request.getBegin().getGroup())
                && present.getSteps().equals(request.getBegin().getSteps());
    }

    private PoolSettings.Builder settings() {
        return draft.pool(request.getPool())
                .setDefinitionVersion(draft.version())
                .getSettingsBuilder();
    }

    private Prequalification begun() {
        if (Shards.isBeingSplit(pool.getSettings())) {
            throw refusal("is being split. Test it once `tidewell status` shows that to be over.");
        }
        Prequalification.Builder prequalification = request.getBegin().toBuilder();
        prequalification
                .setFromS(request.getNowS() + Prequalifications.LEAVING_SECONDS + Prequalifications.AT_ZERO_SECONDS)
                .setUntilS(prequalification.getFromS()
                        + prequalification.getSteps().getFromSList().getLast());
        List<Unit> units = units(prequalification.getGroup());
        prequalification.setUnits(units.size());
        if (!prequalification.getGroup().isEmpty()) {
            if (units.size() > MAX_UNITS_IN_GROUP) {
                throw refusal(
                        "has over " + MAX_UNITS_IN_GROUP + " units in that group. Divide it, or test the whole pool.");
            }
            units.forEach(unit -> prequalification.addSlots(unit.getSlot()));
        }
        PoolSettings tested = pool.getSettings().toBuilder()
                .setPrequalification(prequalification)
                .build();
        if (owesMoreThanTheRest(draft, pool, tested, request.getNowS())) {
            throw refusal(
                    "has an award or an energy schedule before %s, and would have too few units left for it. Test a smaller group, or later."
                            .formatted(Instant.ofEpochSecond(Prequalifications.backSecond(prequalification))));
        }
        double upWatts = ratedWatts(units, 1, Unit::getDischargeW);
        double downWatts = ratedWatts(units, -1, Unit::getChargeW);
        var tree = new ShardTree(pool);
        units.stream()
                .collect(groupingBy(
                        unit -> tree.ownerOf(unit.getSlot())
                                .map(Shard::getNumber)
                                .orElse(Shards.NONE),
                        TreeMap::new,
                        toList()))
                .forEach((shard, its) -> prequalification
                        .addPartsBuilder()
                        .setShard(shard)
                        .setUp(sum(its, Unit::getDischargeW) / Math.max(1, upWatts))
                        .setDown(sum(its, Unit::getChargeW) / Math.max(1, downWatts)));
        return prequalification.build();
    }

    private List<Unit> units(String group) {
        Map<String, String> wanted = group.isEmpty() ? Map.of() : Map.of(Labels.GROUP, group);
        List<Unit> units = draft.base()
                .units(pool, 0)
                .map(FoundUnit::getRow)
                .filter(row -> Labels.match(row.getLabelsMap(), wanted))
                .map(UnitRow::getUnit)
                .filter(unit -> unit.getStanding() == Unit.Standing.ACTIVE)
                .toList();
        if (units.isEmpty()) {
            throw refusal("has no active unit%s. See `tidewell units list %s`."
                    .formatted(group.isEmpty() ? "" : " in group " + TextFiles.quote(group), request.getPool()));
        }
        return units;
    }

    private double ratedWatts(List<Unit> units, int sign, ToLongFunction<Unit> rating) {
        double ratedWatts = sum(units, rating);
        if (request.getBegin().getSteps().getWattsList().stream()
                .anyMatch(watts -> sign * (double) watts > ratedWatts)) {
            throw refusal("cannot be tested at that power: these %d units are rated to %s %s kW. Give less, in kW."
                    .formatted(units.size(), sign > 0 ? "discharge" : "charge", Numbers.plain(ratedWatts / 1e3)));
        }
        return ratedWatts;
    }

    private static double sum(List<Unit> units, ToLongFunction<Unit> rating) {
        return (double) units.stream().mapToLong(rating).sum();
    }

    /** Whether, during the test that the settings have, the pool owes more than the units outside it are rated for. */
    static boolean owesMoreThanTheRest(CatalogDraft draft, PoolRow pool, PoolSettings settings, long nowSecond) {
        Prequalification test = settings.getPrequalification();
        long backSecond = Prequalifications.backSecond(test);
        if (nowSecond >= backSecond) {
            return false;
        }
        Set<Integer> tested = Set.copyOf(test.getSlotsList());
        AddedRatings rest = draft.base()
                .units(pool, 0)
                .map(found -> found.getRow().getUnit())
                .filter(unit -> !test.getGroup().isEmpty() && !tested.contains(unit.getSlot()))
                .map(AddedRatings::by)
                .reduce(AddedRatings.NONE, AddedRatings::plus);
        Award award =
                Award.haveBegun(settings, backSecond) ? Award.most(settings, nowSecond, backSecond) : new Award(0, 0);
        return award.upWatts() + Math.max(0, EnergySchedule.mostWatts(settings, 1, nowSecond, backSecond))
                        > rest.dischargeWatts()
                || award.downWatts() + Math.max(0, EnergySchedule.mostWatts(settings, -1, nowSecond, backSecond))
                        > rest.chargeWatts();
    }

    private InputException refusal(String cause) {
        return new InputException("pool " + request.getPool() + " " + cause);
    }
}
