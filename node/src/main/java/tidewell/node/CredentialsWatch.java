package tidewell.node;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.node.runtime.Sockets;
import tidewell.protocol.Background;
import tidewell.web.WebServer;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Distrust;

/** Takes up replaced TLS files, and ends the connections of certificates that no longer hold. */
final class CredentialsWatch implements AutoCloseable {
    private static final long FILES_EVERY_SECONDS = 1;
    private static final long EXPIRY_EVERY_SECONDS = 60;
    private static final Logger LOG = LoggerFactory.getLogger(CredentialsWatch.class);

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("credentials").daemon().factory());

    private final Credentials credentials;
    private final RevokedSerials revoked;
    private final Runnable sweep;
    private volatile RevokedLines lines;
    private volatile Optional<WebServer> web = Optional.empty();

    CredentialsWatch(Credentials credentials, RevokedSerials revoked, List<Sockets> ports) {
        this.revoked = revoked;
        revoked.store(credentials.distrust());
        this.credentials = credentials;
        lines = new RevokedLines(credentials.distrust());
        sweep = () -> {
            ports.forEach(Sockets::closeUntrusted);
            web.ifPresent(WebServer::closeUntrusted);
            lines = lines.replacedBy(credentials.distrust());
            revoked.store(credentials.distrust());
        };
        every(EXPIRY_EVERY_SECONDS, sweep);
        every(FILES_EVERY_SECONDS, () -> {
            if (credentials.refresh()) {
                LOG.info("new TLS files are in use");
                sweep.run();
            }
        });
    }

    /** The HTTP port opens after the others. */
    void guard(WebServer server) {
        web = Optional.of(server);
    }

    Distrust distrust() {
        return credentials.distrust();
    }

    /** As peers are sent it. */
    RevokedLines lines() {
        return lines;
    }

    boolean rulesOut(Distrust other) {
        return credentials.rulesOut(other);
    }

    /** It is made on the watch's own thread, and holds from then on. Says whether the revocations are stored too. */
    CompletableFuture<Boolean> ruleOut(Supplier<Distrust> made) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Distrust more = made.get();
                    credentials.refresh(more);
                    sweep.run();
                    return revoked.stored().revoked().containsAll(more.revoked());
                },
                timer);
    }

    private void every(long seconds, Runnable task) {
        Runnable guarded = Background.task("checking the TLS files", task);
        var _ = timer.scheduleWithFixedDelay(guarded, seconds, seconds, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
