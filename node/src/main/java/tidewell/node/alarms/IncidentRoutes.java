package tidewell.node.alarms;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeAddress;
import tidewell.common.TextFiles;
import tidewell.node.api.Remarks;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPools;
import tidewell.protocol.Clock;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/** {@code /v1/incidents}. Neither route needs the catalog's majority. */
public final class IncidentRoutes {
    static final String ROUTE = "/v1/incidents";

    /** However many dashboards are open, the cluster is asked no more often than this. */
    private static final long LISTING_KEPT_MILLIS = 900;

    /** All that stand are listed, however many. */
    private static final int MAX_LISTED = 200;

    private record Known(List<Incident> incidents, List<String> unknownPools) {}

    private final Catalog catalog;
    private final Clock clock;
    private final AlarmPoll poll;
    private final Acknowledging acknowledging;
    private IncidentJson.@Nullable Listing listing;
    private long listedMillis;

    public IncidentRoutes(HostedPools pools, Catalog catalog, Calls calls, Clock clock) {
        this.catalog = catalog;
        this.clock = clock;
        poll = new AlarmPoll(pools, calls);
        acknowledging = new Acknowledging(pools, calls);
    }

    public void mount(Router router) {
        router.get(ROUTE, Access.READ_ALARMS, _ -> Response.json(listing()))
                .post(ROUTE + "/{id}/ack", Access.INTERVENE, this::acknowledge);
    }

    private synchronized IncidentJson.Listing listing() {
        if (listing == null || clock.nowMillis() - listedMillis > LISTING_KEPT_MILLIS) {
            Known known = gather();
            List<Incident> all = known.incidents;
            listing = new IncidentJson.Listing(
                    IntStream.range(0, all.size())
                            .takeWhile(i -> i < MAX_LISTED || all.get(i).stands())
                            .mapToObj(i -> IncidentJson.of(all.get(i)))
                            .toList(),
                    known.unknownPools);
            listedMillis = clock.nowMillis();
        }
        return listing;
    }

    private synchronized void forgetListing() {
        listing = null;
    }

    private Known gather() {
        Directory directory = catalog.directory();
        AlarmPoll.Result result = poll.gather(directory);
        return new Known(
                Incident.among(
                        result.alarms(),
                        node -> directory.node(node).map(NodeAddress::site).orElse("")),
                result.unknownPools());
    }

    private Response acknowledge(Request request) throws IOException {
        String note =
                Remarks.oneLine("note", request.json(IncidentJson.Wanted.class).note());
        Incident incident = find(request.path("id"));
        List<String> stored = acknowledging.give(incident, request.identity().toString(), note, clock.wallMicros());
        forgetListing();
        if (stored.isEmpty()) {
            throw HttpException.unavailable(
                    "no pool of this incident has confirmed the acknowledgement, which takes a coordinator: sending it again is safe");
        }
        return Response.json(new IncidentJson.Acknowledged(
                incident.name(),
                stored,
                IncidentJson.of(incident).pools().stream()
                        .filter(pool -> !stored.contains(pool))
                        .toList()));
    }

    private Incident find(String name) {
        Known known = gather();
        return known.incidents.stream()
                .filter(incident -> incident.alarms().stream()
                        .anyMatch(alarm -> alarm.name().equals(name)))
                .findAny()
                .orElseThrow(() -> known.unknownPools.stream().anyMatch(pool -> name.startsWith(pool + "-"))
                        ? HttpException.unavailable(
                                "no replica of that alarm's pool answers: try again, or ask another node")
                        : HttpException.notFound("no recent alarm is called " + TextFiles.quote(name)
                                + ": `tidewell alarms list` shows those that can be acknowledged"));
    }
}
