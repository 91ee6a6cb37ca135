package tidewell.catalog.edit;

import tidewell.catalog.change.CatalogDraft;
import tidewell.catalog.change.PastRows;
import tidewell.catalog.change.RequestTally;
import tidewell.catalog.directory.CatalogContents;
import tidewell.catalog.directory.NodeCensus;
import tidewell.catalog.directory.UnitRows;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.UnitQuery;
import tidewell.common.InputException;
import tidewell.common.Labels;

/** Works out what a request changes, and its answer. */
public final class RequestHandler {
    /** In the answer to one query. */
    public static final int MAX_UNITS_LISTED = 10_000;

    private RequestHandler() {}

    /** What an unconfirmed time calls past may be still to come. It is forgotten only for a change that fits no other way. */
    public static Outcome.Builder judge(
            CatalogRequest request, CatalogDraft draft, NodeCensus census, int defaultReplicas) {
        if (request.getTimeUnconfirmed()
                && (request.hasSchedule() || request.hasEnergySchedule() || request.hasLimits())) {
            try {
                return judge(request, draft, census, defaultReplicas, PastRows.KEPT);
            } catch (InputException _) {
                draft.discard();
            }
        }
        return judge(request, draft, census, defaultReplicas, PastRows.FORGOTTEN);
    }

    private static Outcome.Builder judge(
            CatalogRequest request, CatalogDraft draft, NodeCensus census, int defaultReplicas, PastRows past) {
        var tally = new RequestTally();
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
            case PREQUALIFICATION -> new PrequalificationEditor(draft, tally, request.getPrequalification()).apply();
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
        AreaParts.followUnits(draft, tally);
        if (request.hasLimits() || request.hasUnits()) {
            LimitEditor.checkSize(draft);
        }
        if (request.hasUnits() || request.hasPools() || request.hasRestore()) {
            HeapCheck.check(draft, census);
        }
        if (request.hasSignature()) {
            tally.recorded().file(request.getSignature(), draft, tally, census);
        }
        DirectorySize.check(request, draft);
        if (request.getDryRun()) {
            draft.discard();
        }
        return outcome;
    }

    /** It looks at a page's worth of slots, however few of them are wanted, so that no change waits long behind it. */
    private static void list(UnitQuery query, CatalogContents contents, Outcome.Builder outcome) {
        contents.directory().poolRow(query.getPool()).ifPresent(pool -> {
            contents.units(pool, query.getFromSlot())
                    .limit(MAX_UNITS_LISTED)
                    .filter(found -> Labels.match(UnitRows.labels(found.getRow()), query.getLabelsMap()))
                    .forEach(outcome::addUnits);
            if (pool.getSlots() - query.getFromSlot() > MAX_UNITS_LISTED) {
                outcome.setNextSlot(query.getFromSlot() + MAX_UNITS_LISTED);
            }
        });
    }
}
