package tidewell.gateway.api;

import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.http.HttpRequest;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The {@link Api} that a {@link MakerFile} describes. Each request has a virtual thread. No cause quotes a request or an answer. */
public final class HttpApi implements Api {
    private static final JsonMapper JSON = JsonMapper.shared();
    private static final long USUAL_WAIT_MILLIS = 1_000;
    private static final long STREAM_PAUSE_MILLIS = 3_000;

    /**
     * @param subjects the batteries or the page that it is for
     * @param releasesOne then there may be nothing to find
     */
    private record Call(String method, String path, String body, List<String> subjects, boolean releasesOne) {}

    private final MakerFile maker;
    private final String base;
    private final Executor thread;
    private final LongSupplier clockMillis;
    private final Consumer<String> complaints;
    private final Http http = new Http();
    private final Map<String, String> headers = new HashMap<>();
    private final Optional<AccessToken> token;
    private final Extension extension;

    /** It reads the secrets, and makes no request yet. */
    public HttpApi(MakerFile maker, Executor thread, LongSupplier clockMillis, Consumer<String> complaints) {
        this.maker = maker;
        this.thread = thread;
        this.clockMillis = clockMillis;
        this.complaints = complaints;
        base = maker.settings().url().text().replaceAll("/+$", "");
        maker.settings().headerFiles().forEach((name, file) -> {
            try {
                HttpRequest.newBuilder().header(name, "a");
            } catch (IllegalArgumentException _) {
                throw file.error("no request may set a header of this name. Check it.");
            }
            headers.put(name, maker.secret(file));
        });
        token = Optional.ofNullable(maker.settings().oauth2())
                .map(oauth -> new AccessToken(maker, oauth, http, clockMillis, complaints));
        extension = Optional.ofNullable(maker.settings().extension())
                .map(this::load)
                .orElseGet(() -> new Extension() {});
    }

    private Extension load(MakerFile.Plugin plugin) {
        var secrets = new HashMap<String, String>();
        plugin.secretFiles().forEach((name, file) -> secrets.put(name, maker.secret(file)));
        try {
            URL[] jar = {maker.beside(plugin.jar().text()).toUri().toURL()};
            return Class.forName(
                            plugin.className().text(), true, new URLClassLoader(jar, Extension.class.getClassLoader()))
                    .asSubclass(Extension.class)
                    .getConstructor(Map.class)
                    .newInstance(secrets);
        } catch (IOException | ReflectiveOperationException | ClassCastException | LinkageError failure) {
            throw plugin.className()
                    .error("%s has no such Extension that can be made from a Map (%s). Check both names."
                            .formatted(plugin.jar().text(), failure.getClass().getSimpleName()));
        }
    }

    /** Passes on what the extension streams, on the gateway's thread. */
    public void stream(Consumer<Reading> readings) {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    streamOnce(readings);
                    Thread.sleep(STREAM_PAUSE_MILLIS);
                }
            } catch (InterruptedException _) {
                // The process is ending.
            }
        });
    }

    private void streamOnce(Consumer<Reading> readings) {
        try {
            extension.stream(item -> {
                Reading reading = maker.read().reading(JSON.readTree(item), recent());
                thread.execute(() -> readings.accept(reading));
            });
        } catch (Exception failure) {
            complaints.accept(
                    "the extension's stream failed (" + failure.getClass().getName() + ")");
        }
    }

    private ReadForm.Check recent() {
        return new ReadForm.Check(Instant.now(), maker.freshMillis(), complaints);
    }

    @Override
    public boolean isReady() {
        return token.map(kept -> kept.get().isPresent()).orElse(true);
    }

    @Override
    public void read(Page page, Consumer<Answer> done) {
        ReadForm form = maker.read();
        List<String> subject = List.of(page.id().isEmpty() ? "page " + page.number() : "reading " + page.id());
        start(
                () -> ask(
                        new Call("GET", form.path(page), "", subject, false),
                        Long.MAX_VALUE,
                        body -> form.answer(JSON.readTree(body), page, recent())),
                done);
    }

    @Override
    public void write(List<Order> orders, long sendByMillis, Consumer<Answer> done) {
        WriteForm form = orders.getFirst().isRelease() ? maker.release() : maker.set();
        List<String> subjects =
                orders.stream().map(order -> "write " + order.id()).toList();
        boolean releasesOne = orders.size() == 1 && orders.getFirst().isRelease();
        start(
                () -> ask(
                        new Call(form.method(), form.path(orders), form.body(orders), subjects, releasesOne),
                        sendByMillis,
                        body -> written(form, body)),
                done);
    }

    private Answer written(WriteForm form, byte[] body) {
        var failedIds = new HashSet<String>();
        form.failed()
                .ifPresent(list -> list.in(JSON.readTree(body))
                        .forEach(item -> failedIds.add(maker.read().id(item))));
        return failedIds.contains("")
                ? new Answer.Failed("its answer lists a failure that names no battery")
                : new Answer.Done(List.of(), Optional.empty(), failedIds);
    }

    private void start(Callable<Answer> request, Consumer<Answer> done) {
        Thread.startVirtualThread(() -> {
            Answer answer = attempt(request);
            thread.execute(() -> done.accept(answer));
        });
    }

    private static Answer attempt(Callable<Answer> request) {
        try {
            return request.call();
        } catch (JacksonException _) {
            return new Answer.Failed("its answer is not JSON");
        } catch (Exception | LinkageError failure) {
            return new Answer.Failed(
                    "a request could not be made (" + failure.getClass().getName() + ")");
        }
    }

    private Answer ask(Call call, long sendByMillis, Function<byte[], Answer> reader) throws Exception {
        String body = call.body();
        var builder = HttpRequest.newBuilder(URI.create(base + call.path()))
                .header("Accept", "application/json")
                .method(
                        call.method(),
                        body.isEmpty()
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(body));
        if (!body.isEmpty()) {
            builder.header("Content-Type", "application/json");
        }
        headers.forEach(builder::setHeader);
        Optional<String> bearer = token.flatMap(AccessToken::get);
        bearer.ifPresent(given -> builder.setHeader("Authorization", "Bearer " + given));
        HttpRequest request = extension.sign(builder.build(), body);
        if (token.isPresent() != bearer.isPresent() || clockMillis.getAsLong() >= sendByMillis) {
            return new Answer.Wait(0, "");
        }
        Http.Response response;
        try {
            response = http.send(request, maker.settings().delayMillis());
        } catch (IOException failure) {
            return new Answer.Failed(String.valueOf(failure.getMessage()));
        }
        int status = response.status();
        String cause = "it answered with status " + status;
        OptionalLong waitMillis = response.retryAfterMillis();
        if (status / 100 == 2) {
            token.ifPresent(kept -> kept.accepted(call.subjects()));
            return reader.apply(response.body());
        } else if (status == 429 || (status == 503 && waitMillis.isPresent())) {
            return new Answer.Wait(Math.max(waitMillis.orElse(0), USUAL_WAIT_MILLIS), cause);
        } else if ((status == 404 || status == 410) && call.releasesOne()) {
            // It has no setpoint to end. The readings check that, as they do any release.
            return new Answer.Done(List.of(), Optional.empty(), Set.of());
        } else if ((status == 401 || status == 403) && bearer.isPresent()) {
            return switch (token.orElseThrow().refused(bearer.get(), call.subjects(), status == 401)) {
                case TOKEN -> new Answer.Wait(0, cause);
                case REQUEST -> new Answer.Refused(cause);
                case API -> new Answer.Failed(cause);
            };
        }
        // A wrong key is no fault of one battery's, and must slow all requests.
        return status / 100 == 4 && status != 401 && status != 408
                ? new Answer.Refused(cause)
                : new Answer.Failed(cause);
    }
}
