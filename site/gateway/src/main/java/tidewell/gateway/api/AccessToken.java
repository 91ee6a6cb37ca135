package tidewell.gateway.api;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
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
    private static final long MOST_REPLACING_PAUSE_MILLIS = 60_000;
    private static final long USUAL_LIFE_SECONDS = 3_600;
    private static final long LONGEST_LIFE_SECONDS = 366 * 86_400L;
    private static final double RENEWED_SHARE = 0.75;

    /** What a refusal is put down to. The token has then been replaced, or is about to be. */
    enum Blame {
        TOKEN,
        REQUEST,
        API
    }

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

    /** The batteries and pages that the API has turned away, and has not served since. */
    private final Set<String> denied = new HashSet<>();

    private long acceptedMillis = Long.MIN_VALUE / 2;

    /** While no token is accepted, each is kept for twice as long as the last. */
    private final Backoff replacing = new Backoff();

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

    /** @param subjects the batteries or the page that the request was for */
    synchronized void accepted(Collection<String> subjects) {
        subjects.forEach(denied::remove);
        acceptedMillis = clockMillis.getAsLong();
        replacing.succeeded();
    }

    /**
     * An API may turn one battery away as it does a dead token. So the token is blamed once for each, and beyond that only while
     * no request gets through.
     *
     * @param unauthorized it was a 401, and not a 403
     */
    synchronized Blame refused(String used, Collection<String> subjects, boolean unauthorized) {
        long nowMillis = clockMillis.getAsLong();
        boolean first = unauthorized && denied.addAll(subjects);
        if (!used.equals(token)) {
            return unauthorized ? Blame.TOKEN : Blame.REQUEST;
        } else if (!first && nowMillis - acceptedMillis <= maker.freshMillis()) {
            return Blame.REQUEST;
        } else if (nowMillis < replacing.dueMillis()) {
            return Blame.API;
        }
        replacing.failed(nowMillis, LEAST_PAUSE_MILLIS, MOST_REPLACING_PAUSE_MILLIS);
        token = null;
        dueMillis = Long.MIN_VALUE;
        return Blame.TOKEN;
    }

    private void fetch() {
        long askedMillis = clockMillis.getAsLong();
        long waitMillis = 0;
        String cause;
        try {
            Http.Response response = http.send(request(), TIMEOUT_MILLIS);
            waitMillis = response.retryAfterMillis().orElse(0);
            cause = "it answered with status " + response.status();
            if (response.status() == 200) {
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
