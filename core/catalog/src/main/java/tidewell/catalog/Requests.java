package tidewell.catalog;

import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.UnitQuery;
import tidewell.input.InputException;
import tidewell.input.Labels;

/** Works out what a request changes, and its answer. */
final class Requests {
    private Requests() {}

    /** What an unconfirmed time calls past may be still to come. It is forgotten only for a change that fits no other way. */
    static Outcome.Builder judge(CatalogRequest request, Draft draft, Census census, int defaultReplicas) {
        if (request.getTimeUnconfirmed()
                && (request.hasSchedule() || request.hasEnergySchedule() || request.hasLimits())) {
            try {
                return judge(request, draft, census, defaultReplicas, Past.KEPT);
            } catch (InputException _) {
                draft.discard();
            }
        }
        return judge(request, draft, census, defaultReplicas, Past.FORGOTTEN);
    }

    private static Outcome.Builder judge(
            CatalogRequest request, Draft draft, Census census, int defaultReplicas, Past past) {
        var tally = new Tally();
        var outcome = tally.outcome();
        var contents = draft.base();
        switch (request.getKindCase()) {
            case POOLS ->
                new PoolEditor(draft, tally, defaultReplicas, census)
                        .apply(request.getPools().toBuilder()
                                .setAskedUs(request.getSignature().getAskedUs())
                                .build());
            case SCHEDULE -> new ScheduleEditor(draft, tally, request.getSchedule(), past).apply();
            case ENERGY_SCHEDULE -> new ScheduleEditor(draft, tally, request.getEnergySchedule(), past).apply();
            case TRIAL -> new TrialEditor(draft, tally, request.getTrial()).apply();
            case LIMITS -> new LimitEditor(draft, tally, request.getLimits(), past, census).apply();
            case UNITS -> new UnitEditor(draft, tally, request.getUnits()).apply();
            case NODES -> new NodeEditor(draft, tally).apply(request.getNodes());
            case FIND_UNIT ->
                contents.units()
                        .filter(found -> found.getRow().getUnit().getName().equals(request.getFindUnit()))
                        .forEach(outcome::addUnits);
            case LIST_UNITS -> list(request.getListUnits(), contents, outcome);
            case LIST_LABELS ->
                contents.units()
                        .flatMap(found -> UnitRows.labels(found.getRow()).keySet().stream())
                        .distinct()
                        .sorted()
                        .forEach(outcome::addLabelColumns);
            case RESTORE -> new FleetRestorer(draft, tally, defaultReplicas, census).apply(request.getRestore());
            case ENLIST -> Refounding.enlist(draft, census, tally);
            case WHERE_LOGS_ARE -> {}
            case SURVEY -> outcome.addAllNodes(census.survey(contents.directory()));
            case KIND_NOT_SET ->
                throw new InputException("the catalog's leader does not know this request. Upgrade it.");
        }
        Areas.followUnits(draft, tally);
        if (request.hasLimits() || request.hasUnits()) {
            LimitEditor.checkSize(draft);
        }
        if (request.hasSignature()) {
            tally.minutes().file(request.getSignature(), draft, tally, census);
        }
        DirectorySize.check(request, draft);
        if (request.getDryRun()) {
            draft.discard();
        }
        return outcome;
    }

    /** It looks at a page's worth of slots, however few of them are wanted, so that no change waits long behind it. */
    private static void list(UnitQuery query, Contents contents, Outcome.Builder outcome) {
        contents.directory().poolRow(query.getPool()).ifPresent(pool -> {
            contents.units(pool, query.getFromSlot())
                    .limit(Catalog.MAX_UNITS_LISTED)
                    .filter(found -> Labels.match(UnitRows.labels(found.getRow()), query.getLabelsMap()))
                    .forEach(outcome::addUnits);
            if (pool.getSlots() - query.getFromSlot() > Catalog.MAX_UNITS_LISTED) {
                outcome.setNextSlot(query.getFromSlot() + Catalog.MAX_UNITS_LISTED);
            }
        });
    }
}
