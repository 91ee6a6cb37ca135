package tidewell.gateway.api;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Makes one request within a time and a size. It follows no redirect, and its failures name nothing that was sent. */
final class Http {
    private static final long MAX_ANSWER_BYTES = 32 << 20;
    private static final long MAX_WAIT_SECONDS = 86_400;

    private final HttpClient client = HttpClient.newHttpClient();

    HttpResponse<byte[]> send(HttpRequest request, long timeoutMillis) throws IOException {
        CompletableFuture<HttpResponse<byte[]>> answer = client.sendAsync(
                request, HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofByteArray(), MAX_ANSWER_BYTES));
        try {
            return answer.get(timeoutMillis, TimeUnit.MILLISECONDS);
        } catch (TimeoutException | InterruptedException late) {
            answer.cancel(true);
            throw new IOException("no answer came within " + timeoutMillis + " ms", late);
        } catch (ExecutionException failure) {
            Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
            throw new IOException("the connection failed (" + cause.getClass().getSimpleName() + ")", cause);
        }
    }

    /** In seconds or as a date. A date is counted from the server's own, since the clocks may differ. */
    static OptionalLong retryAfterMillis(HttpResponse<?> response) {
        String after = response.headers().firstValue("Retry-After").orElse("").strip();
        try {
            long seconds = after.matches("\\d{1,18}")
                    ? Long.parseLong(after)
                    : Duration.between(
                                    response.headers()
                                            .firstValue("Date")
                                            .map(Http::date)
                                            .orElseGet(Instant::now),
                                    date(after))
                            .toSeconds();
            return OptionalLong.of(1_000 * Math.clamp(seconds, 0, MAX_WAIT_SECONDS));
        } catch (DateTimeParseException _) {
            return OptionalLong.empty();
        }
    }

    private static Instant date(String text) {
        return ZonedDateTime.parse(text, DateTimeFormatter.RFC_1123_DATE_TIME).toInstant();
    }
}
