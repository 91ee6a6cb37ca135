package tidewell.desk.fleet;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.PrequalificationEdit;
import tidewell.common.InputException;
import tidewell.common.TextFiles;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Prequalification;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/** The routes by which {@code tidewell prequalify} runs a pool's test. */
record PrequalificationRoutes(
        Catalog catalog, DeskTime time, FleetRoutes.Asker asker, Changer changer, CatalogApi.Duties duties) {
    /** A pool that was asked for power within this time is in a market. */
    private static final long IN_MARKET_MICROS = 60_000_000;

    /** Sends a change to the catalog, and words the answer. */
    interface Changer {
        Response change(Request request, CatalogRequest.Builder change) throws IOException, InterruptedException;
    }

    /** Parallel lists: how long each step lasts, and its power. */
    record Wanted(
            @Nullable String group,
            @Nullable List<@Nullable Integer> seconds,
            @Nullable List<@Nullable Double> kw) {}

    void mount(Router router) {
        String route = "/v1/pools/{pool}/test";
        List<String> which = List.of("from_s", "dry_run");
        router.get(route, Access.READ, this::show)
                .post(route, Access.EDIT_FLEET, List.of("dry_run"), this::begin)
                .action(
                        route + "/stop",
                        Access.EDIT_FLEET,
                        which,
                        request ->
                                edit(request, PrequalificationEdit.newBuilder().setStopFromS(fromSecond(request))))
                .action(
                        route + "/forget",
                        Access.EDIT_FLEET,
                        which,
                        request ->
                                edit(request, PrequalificationEdit.newBuilder().setForgetFromS(fromSecond(request))));
    }

    private static long fromSecond(Request request) {
        long second = request.queryLong("from_s", 0);
        if (second <= 0) {
            throw new InputException("from_s must name the test, as GET /v1/pools/{pool}/test gives it.");
        }
        return second;
    }

    private Response begin(Request request) throws IOException, InterruptedException {
        var edit = PrequalificationEdit.newBuilder().setBegin(prequalification(request.json(Wanted.class)));
        // A test from before the stop can still be taken up, and judged.
        if (asker.ask(of(request, edit).setDryRun(true)).containsCounts("begun")) {
            requireFree(request.path("pool"), edit.getBegin().getGroup().isEmpty());
        }
        return edit(request, edit);
    }

    private void requireFree(String pool, boolean wholly) throws IOException, InterruptedException {
        CatalogApi.Duties.Duty duty = duties.of(pool, time.micros() - IN_MARKET_MICROS);
        if (duty.stopped()) {
            throw new InputException(
                    "pool %1$s is stopped, so no unit would follow the test: see `tidewell pools order %1$s`"
                            .formatted(pool));
        }
        if (wholly && duty.askedForPower()) {
            throw new InputException("pool " + pool
                    + " was asked for power in the last minute, and would have no unit left for that: test a --group");
        }
    }

    private Response edit(Request request, PrequalificationEdit.Builder edit) throws IOException, InterruptedException {
        return changer.change(request, of(request, edit));
    }

    private CatalogRequest.Builder of(Request request, PrequalificationEdit.Builder edit) throws InterruptedException {
        return CatalogRequest.newBuilder()
                .setPrequalification(edit.setPool(request.path("pool")).setNowS(time.seconds()));
    }

    private Response show(Request request) throws InterruptedException {
        asker.ask(CatalogRequest.newBuilder().setSurvey(true));
        PoolSettings pool = catalog.directory()
                .poolRow(request.path("pool"))
                .filter(Directory::isPool)
                .orElseThrow(() -> HttpException.notFound(
                        "there is no pool " + TextFiles.quote(request.path("pool")) + ". See `tidewell pools list`."))
                .getSettings();
        var json = new LinkedHashMap<String, Object>();
        json.put("now_s", time.seconds());
        if (pool.hasPrequalification()) {
            Prequalification prequalification = pool.getPrequalification();
            json.put("group", prequalification.getGroup());
            json.put("units", prequalification.getUnits());
            json.put("from_s", prequalification.getFromS());
            json.put("until_s", prequalification.getUntilS());
            json.put("back_s", Prequalifications.backSecond(prequalification));
            json.put("stopped", prequalification.getStopped());
        }
        return Response.json(json);
    }

    private static Prequalification.Builder prequalification(Wanted wanted) {
        if (wanted.seconds() == null
                || wanted.kw() == null
                || wanted.seconds().size() != wanted.kw().size()
                || wanted.kw().isEmpty()
                || wanted.kw().size() > Prequalifications.MOST_STEPS) {
            throw new InputException(
                    "seconds and kw must be lists of the same length, from 1 to " + Prequalifications.MOST_STEPS + ".");
        }
        if (wanted.group() != null && wanted.group().isBlank()) {
            throw new InputException("group is empty. Name one, or leave it out to test the whole pool.");
        }
        var prequalification = Prequalification.newBuilder().setGroup(wanted.group() == null ? "" : wanted.group());
        long after = 0;
        for (int i = 0; i < wanted.kw().size(); i++) {
            Integer seconds = wanted.seconds().get(i);
            Double kw = wanted.kw().get(i);
            if (seconds == null || kw == null || seconds < 1 || after + seconds > Prequalifications.LONGEST_SECONDS) {
                throw new InputException("each step needs a kw and at least 1 second, and all together may last "
                        + Prequalifications.LONGEST_SECONDS + " seconds.");
            }
            prequalification.getStepsBuilder().addFromS(after).addWatts(Math.round(kw * 1e3));
            after += seconds;
        }
        prequalification.getStepsBuilder().addFromS(after).addWatts(0);
        return prequalification;
    }
}
