package tidewell.web;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.regex.Pattern;

/**
 * Keeps other sites' pages from using a person's browser against a node. The browser reaches loopback, and offers its
 * client certificate, whichever page asks.
 */
final class BrowserGuard {
    private static final Pattern LOOPBACK_HOST =
            Pattern.compile("(?i)(localhost|127(\\.\\d{1,3}){3}|\\[(::1|(0:){7}1)])(:\\d+)?");

    private BrowserGuard() {}

    static void check(String method, HttpHeaders headers, boolean tls) {
        String host = headers.get("Host");
        // A page can point its own name at 127.0.0.1. With TLS that name would not match the node's certificate.
        if (!tls && host != null && !LOOPBACK_HOST.matcher(host).matches()) {
            throw new HttpException(403, "without TLS this node answers only as localhost or a loopback address");
        }
        String origin = headers.get("Origin");
        if (origin != null && !method.equals("GET") && !origin.equals((tls ? "https://" : "http://") + host)) {
            throw new HttpException(403, "a page from another site may not change anything here");
        }
    }
}
