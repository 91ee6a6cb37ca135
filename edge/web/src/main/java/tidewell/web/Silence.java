package tidewell.web;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Ends the wait for a node that has fallen silent. A long scan may send nothing for minutes, so the node is asked on a
 * second connection whether it is still there.
 */
final class Silence {
    private static final int MISSES = 2;
    private static final String SILENT = "fell silent";

    /**
     * In checks: a node that answers them, and nothing else, is behind a link that has lost this one connection. It is a
     * little longer than a scan may take to find its first rows.
     */
    private static final int LONGEST_SILENCE = 30;

    /** For a body, once the node has fallen silent before. A backup would wait the longest again for each of its parts. */
    private static final int REPEATED_SILENCE = 3;

    private final HttpClient http;
    private final Duration checkGap;
    private final Set<String> fellSilent = ConcurrentHashMap.newKeySet();

    /** Those that did not answer a check either. */
    private final Set<String> gone = ConcurrentHashMap.newKeySet();

    Silence(HttpClient http, Duration checkGap) {
        this.http = http;
        this.checkGap = checkGap;
    }

    /** What it says is complete, and names the node. */
    static final class Broken extends IOException {
        private static final long serialVersionUID = 1;

        Broken(URI node, String how, @Nullable Throwable cause) {
            super("the node at " + node.getAuthority() + " " + how + ": try again, or name another with --node", cause);
        }

        @Override
        @SuppressWarnings("OverrideThrowableToString") // A command prints this.
        public String toString() {
            return String.valueOf(getMessage());
        }
    }

    <T> T await(Future<T> answer, URI node) throws IOException {
        return await(answer, node, LONGEST_SILENCE);
    }

    private <T> T await(Future<T> answer, URI node, int mostChecks) throws IOException {
        try {
            int misses = 0;
            for (int checks = 0; misses < MISSES && checks < mostChecks; checks++) {
                try {
                    // Sooner after a miss, which leaves a command the time to end within four gaps.
                    return answer.get(checkGap.toNanos() / (misses + 1), TimeUnit.NANOSECONDS);
                } catch (TimeoutException notYet) {
                    misses = isThere(node) || answer.isDone() ? 0 : misses + 1;
                }
            }
            fellSilent.add(node.getAuthority());
            if (misses == MISSES) {
                gone.add(node.getAuthority());
            }
            throw new Broken(node, SILENT, null);
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure.getCause());
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted");
        } finally {
            answer.cancel(true);
        }
    }

    void refuseIfGone(URI node) throws Broken {
        if (gone.contains(node.getAuthority())) {
            throw new Broken(node, SILENT, null);
        }
    }

    /** A node that takes no connection in time may be paused, or only busy. */
    void giveUpUnlessThere(URI node) throws InterruptedException, Broken {
        if (!isThere(node)) {
            gone.add(node.getAuthority());
            throw new Broken(node, SILENT, null);
        }
    }

    private boolean isThere(URI node) throws InterruptedException {
        var check = http.sendAsync(
                HttpRequest.newBuilder(node.resolve("/v1/health")).build(), BodyHandlers.discarding());
        try {
            check.get(checkGap.toNanos(), TimeUnit.NANOSECONDS);
            return true;
        } catch (ExecutionException | TimeoutException gone) {
            return false;
        } finally {
            check.cancel(true);
        }
    }

    InputStream watched(InputStream body, URI node) {
        return new BufferedInputStream(new FilterInputStream(body) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                try {
                    if (body.available() > 0) {
                        return body.read(bytes, offset, length);
                    }
                    var read = new FutureTask<>(() -> body.read(bytes, offset, length));
                    Thread.startVirtualThread(read);
                    return await(
                            read, node, fellSilent.contains(node.getAuthority()) ? REPEATED_SILENCE : LONGEST_SILENCE);
                } catch (Broken | InterruptedIOException known) {
                    throw known;
                } catch (IOException cut) {
                    throw new Broken(node, "broke off its answer, and its log may say why", cut);
                }
            }
        });
    }
}
