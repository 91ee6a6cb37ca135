package tidewell.web;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/** What a handler answers. */
public record Response(int status, Map<String, String> headers, Body body) {
    public static final String JSON = "application/json";
    public static final String CSV = "text/csv; charset=utf-8";

    /** Known before it is sent, or written as it is sent. */
    public sealed interface Body {}

    record Whole(byte[] bytes) implements Body {}

    /**
     * An exception before the first byte becomes an error response. One after it breaks the connection, so that no
     * client takes part of a body for the whole. The stream is buffered.
     */
    @FunctionalInterface
    public non-sealed interface Streamed extends Body {
        void writeTo(OutputStream out) throws IOException, InterruptedException;
    }

    public static Response json(Object value) {
        return json(200, value);
    }

    public static Response json(int status, Object value) {
        return new Response(status, Map.of("Content-Type", JSON), new Whole(Json.MAPPER.writeValueAsBytes(value)));
    }

    public static Response error(int status, String message) {
        return json(status, Map.of("error", message));
    }

    public static Response text(String contentType, String text) {
        return bytes(contentType, text.getBytes(StandardCharsets.UTF_8));
    }

    public static Response bytes(String contentType, byte[] bytes) {
        return new Response(200, Map.of("Content-Type", contentType), new Whole(bytes));
    }

    public static Response stream(String contentType, Streamed body) {
        return new Response(200, Map.of("Content-Type", contentType), body);
    }

    /** The client repeats its request there, with the same method and body. */
    public static Response redirect(URI location) {
        String address = location.toASCIIString();
        return json(307, Map.of("location", address)).withHeader("Location", address);
    }

    public Response withHeader(String name, String value) {
        var more = new HashMap<>(headers);
        more.put(name, value);
        return new Response(status, Map.copyOf(more), body);
    }
}
