package tidewell.web;

import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** The routes of a server. A path is made of fixed segments and {@code {name}} segments, and the first match wins. */
public final class Router {
    /** Runs on its connection's own thread, so it may block. An {@code InputException} becomes 400. */
    @FunctionalInterface
    public interface Handler {
        Response handle(Request request) throws IOException, InterruptedException;
    }

    /**
     * One method on one path. Whatever else a request gives is refused before the handler runs, since its client
     * would believe that it had counted.
     *
     * @param keys all that its query may have
     */
    public record Route(
            String method, String path, Access access, List<String> keys, boolean takesBody, Handler handler) {
        public Route with(Handler other) {
            return new Route(method, path, access, keys, takesBody, other);
        }
    }

    private record Pattern(Route route, List<String> parts) {
        boolean fits(String[] segments) {
            boolean fits = parts.size() == segments.length;
            for (int i = segments.length - 1; fits && i >= 0; i--) {
                fits = parts.get(i).startsWith("{")
                        ? !segments[i].isEmpty()
                        : parts.get(i).equals(segments[i]);
            }
            return fits;
        }

        Match match(String[] segments) {
            var parameters = new HashMap<String, String>();
            for (int i = 0; i < segments.length; i++) {
                String part = parts.get(i);
                if (part.startsWith("{")) {
                    parameters.put(part.substring(1, part.length() - 1), segments[i]);
                }
            }
            return new Match(route, parameters);
        }
    }

    record Match(Route route, Map<String, String> parameters) {}

    private final List<Pattern> patterns = new CopyOnWriteArrayList<>();

    public Router get(String path, Access access, Handler handler) {
        return get(path, access, List.of(), handler);
    }

    public Router get(String path, Access access, List<String> keys, Handler handler) {
        return add(new Route("GET", path, access, keys, false, handler));
    }

    public Router post(String path, Access access, Handler handler) {
        return post(path, access, List.of(), handler);
    }

    public Router post(String path, Access access, List<String> keys, Handler handler) {
        return add(new Route("POST", path, access, keys, true, handler));
    }

    /** A POST whose path and query say it all. */
    public Router action(String path, Access access, List<String> keys, Handler handler) {
        return add(new Route("POST", path, access, keys, false, handler));
    }

    public Router put(String path, Access access, Handler handler) {
        return add(new Route("PUT", path, access, List.of(), true, handler));
    }

    public Router add(Route route) {
        patterns.add(new Pattern(route, List.of(route.path().split("/", -1))));
        return this;
    }

    public List<Route> routes() {
        return patterns.stream().map(Pattern::route).toList();
    }

    Match match(String method, String rawPath) {
        String[] segments = rawPath.split("/", -1);
        if (rawPath.contains("%")) {
            // In a path, unlike in a query, a plus is a plus.
            Arrays.setAll(segments, i -> URLDecoder.decode(segments[i].replace("+", "%2B"), StandardCharsets.UTF_8));
        }
        var otherMethods = new ArrayList<String>();
        for (Pattern pattern : patterns) {
            if (pattern.fits(segments)) {
                if (pattern.route().method().equals(method)) {
                    return pattern.match(segments);
                }
                otherMethods.add(pattern.route().method());
            }
        }
        throw otherMethods.isEmpty()
                ? HttpException.notFound("nothing is at " + rawPath + ": /v1/openapi.yaml lists the routes")
                : new HttpException(405, rawPath + " takes " + otherMethods);
    }
}
