package tidewell.web;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Ends a request early: with this status and {@code {"error": message}}, or with a redirect. */
public final class HttpException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;

    private final @Nullable URI location;

    public HttpException(int status, String message) {
        this(status, message, null);
    }

    private HttpException(int status, String message, @Nullable URI location) {
        super(message, null, false, false);
        this.status = status;
        this.location = location;
    }

    public static HttpException redirect(URI location) {
        return new HttpException(307, "ask " + location, location);
    }

    Response response() {
        return location == null ? Response.error(status, String.valueOf(getMessage())) : Response.redirect(location);
    }

    public static HttpException notFound(String message) {
        return new HttpException(404, message);
    }

    /** Nothing is wrong with the request, and it is worth sending again. */
    public static HttpException unavailable(String message) {
        return new HttpException(503, message);
    }

    public int status() {
        return status;
    }
}
