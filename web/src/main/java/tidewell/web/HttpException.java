package tidewell.web;

/** Ends a request with this status and {@code {"error": message}}. */
public final class HttpException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;

    public HttpException(int status, String message) {
        super(message, null, false, false);
        this.status = status;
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
