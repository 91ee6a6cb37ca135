package tidewell.gateway.api;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** OAuth2's client credentials. A token is fetched ahead, so that no write waits for one after its fence was checked. */
final class AccessToken {
    private static final long TIMEOUT_MILLIS = 10_000;
    private static final long LEAST_PAUSE_MILLIS = 1_000;
    private static final long MOST_PAUSE_MILLIS = 8_000;
    private static final long USUAL_LIFE_SECONDS = 3_600;
    private static final long LONGEST_LIFE_SECONDS = 366 * 86_400L;
    private static final double RENEWED_SHARE = 0.75;

    private final MakerFile maker;
    private final MakerFile.OAuth oauth;
    private final Http http;
    private final LongSupplier clockMillis;
    private final Consumer<String> complaints;

    private @Nullable String token;
    private long endsMillis;
    private long dueMillis = Long.MIN_VALUE;
    private long quietUntilMillis = Long.MIN_VALUE;
    private long pauseMillis = LEAST_PAUSE_MILLIS;
    private boolean fetching;

    AccessToken(
            MakerFile maker, MakerFile.OAuth oauth, Http http, LongSupplier clockMillis, Consumer<String> complaints) {
        this.maker = maker;
        this.oauth = oauth;
        this.http = http;
        this.clockMillis = clockMillis;
        this.complaints = complaints;
        maker.secret(oauth.clientSecretFile());
    }

    /** Empty while there is none that is good. */
    synchronized Optional<String> get() {
        long nowMillis = clockMillis.getAsLong();
        if (!fetching && nowMillis >= Math.max(dueMillis, quietUntilMillis)) {
            fetching = true;
            Thread.startVirtualThread(this::fetch);
        }
        return Optional.ofNullable(nowMillis < endsMillis ? token : null);
    }

    /** Other requests may still come back refused for one that has been replaced. */
    synchronized void refused(String used) {
        if (used.equals(token)) {
            token = null;
            dueMillis = Long.MIN_VALUE;
        }
    }

    private void fetch() {
        long askedMillis = clockMillis.getAsLong();
        long waitMillis = 0;
        String cause;
        try {
            HttpResponse<byte[]> response = http.send(request(), TIMEOUT_MILLIS);
            waitMillis = Http.retryAfterMillis(response).orElse(0);
            cause = "it answered with status " + response.statusCode();
            if (response.statusCode() == 200) {
                JsonNode json = JsonMapper.shared().readTree(response.body());
                String given = json.path("access_token").asString("");
                if (given.matches("[\\x21-\\x7E]+")) {
                    got(
                            given,
                            askedMillis,
                            Math.clamp(json.path("expires_in").asLong(USUAL_LIFE_SECONDS), 1, LONGEST_LIFE_SECONDS));
                    return;
                }
                cause = "its answer has no access_token";
            }
        } catch (IOException | InputException failure) {
            cause = failure.getMessage();
        } catch (JacksonException _) {
            cause = "its answer is not JSON";
        }
        complaints.accept("no token from oauth2.token_url: " + cause);
        failed(waitMillis);
    }

    /** The secret is read each time, so that it can be replaced. */
    private HttpRequest request() {
        String client =
                WriteForm.inUrl(oauth.clientId()) + ":" + WriteForm.inUrl(maker.secret(oauth.clientSecretFile()));
        String scope = oauth.scope().isEmpty() ? "" : "&scope=" + WriteForm.inUrl(oauth.scope());
        return HttpRequest.newBuilder(MakerFile.url(oauth.tokenUrl()))
                .header(
                        "Authorization",
                        "Basic " + Base64.getEncoder().encodeToString(client.getBytes(StandardCharsets.UTF_8)))
                .header("Content-Type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofString("grant_type=client_credentials" + scope))
                .build();
    }

    private synchronized void got(String given, long askedMillis, long lifeSeconds) {
        token = given;
        endsMillis = askedMillis + 1_000 * lifeSeconds;
        dueMillis = askedMillis + (long) (RENEWED_SHARE * 1_000 * (double) lifeSeconds);
        pauseMillis = LEAST_PAUSE_MILLIS;
        quietUntilMillis = askedMillis + LEAST_PAUSE_MILLIS;
        fetching = false;
    }

    private synchronized void failed(long waitMillis) {
        quietUntilMillis = clockMillis.getAsLong() + Math.max(waitMillis, pauseMillis);
        pauseMillis = Math.min(2 * pauseMillis, MOST_PAUSE_MILLIS);
        fetching = false;
    }
}
