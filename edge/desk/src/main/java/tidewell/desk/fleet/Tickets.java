package tidewell.desk.fleet;

import java.io.IOException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;
import tidewell.common.InputException;
import tidewell.protocol.Clock;
import tidewell.web.Access;
import tidewell.web.HttpException;
import tidewell.web.NodeClient;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/**
 * Dates a change, however long it lay in its client's link. A ticket is a reading of this process's clock, so a request
 * that bears it was sent later.
 */
final class Tickets {
    private static final Pattern FORM = Pattern.compile("([0-9a-f]{16})-([0-9]{1,18})");

    private final Clock clock;
    private final LongUnaryOperator unseenMillis;
    private final long startedMillis;
    private final String process =
            HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());

    Tickets(Clock clock, LongUnaryOperator unseenMillis) {
        this.unseenMillis = unseenMillis;
        this.clock = clock;
        startedMillis = clock.nowMillis();
    }

    void mount(Router router) {
        router.get(
                NodeClient.TICKET_ROUTE,
                Access.TAKE_TICKET,
                _ -> Response.json(Map.of("ticket", process + "-" + uptimeMillis())));
    }

    /** Once its body is read: the longest ago that the request can have been sent, as far as anything shows. */
    long ageMillis(Request request) throws IOException {
        Optional<String> ticket = request.header(NodeClient.TICKET_HEADER);
        return Math.max(
                request.waitedMillis(), ticket.map(this::ageMillis).orElseGet(() -> connectionAgeMillis(request)));
    }

    /** Not every kernel tells how long a connection had waited to be accepted. */
    private long connectionAgeMillis(Request request) {
        long ageMillis = request.dateByItsConnection();
        return ageMillis + unseenMillis.applyAsLong(ageMillis);
    }

    private long ageMillis(String ticket) {
        var parts = FORM.matcher(ticket);
        if (!parts.matches()) {
            throw new InputException(
                    NodeClient.TICKET_HEADER + " must be the ticket that GET " + NodeClient.TICKET_ROUTE + " gave.");
        }
        if (!parts.group(1).equals(process)) {
            throw HttpException.unavailable(
                    "this ticket is another node's, or from before a restart. Nothing was changed. Send it again with a new one.");
        }
        return uptimeMillis() - Long.parseLong(parts.group(2));
    }

    private long uptimeMillis() {
        return clock.nowMillis() - startedMillis;
    }
}
