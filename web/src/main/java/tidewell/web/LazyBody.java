package tidewell.web;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.OutputStream;

/** A chunked body whose status line waits for its first byte, so that an early failure can still be an error. */
final class LazyBody extends OutputStream {
    private static final int CHUNKED = 0;

    private final HttpExchange exchange;
    private final int status;
    private final Runnable recheck;

    /** {@code recheck} throws once the client's certificate no longer holds, since a stream may last for months. */
    LazyBody(HttpExchange exchange, int status, Runnable recheck) {
        this.recheck = recheck;
        this.exchange = exchange;
        this.status = status;
    }

    static boolean begun(HttpExchange exchange) {
        return exchange.getResponseCode() != -1;
    }

    private OutputStream out() throws IOException {
        if (!begun(exchange)) {
            exchange.sendResponseHeaders(status, CHUNKED);
        }
        return exchange.getResponseBody();
    }

    @Override
    public void write(int value) throws IOException {
        out().write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        out().write(bytes, offset, length);
    }

    @Override
    public void flush() throws IOException {
        recheck.run();
        out().flush();
    }
}
