package tidewell.desk.record.http;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tidewell.protocol.Shards;
import tidewell.settlement.ledger.LedgerTail;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.wire.ShardHead;
import tidewell.settlement.wire.TailCopy;
import tidewell.web.HttpException;
import tidewell.web.Json;
import tools.jackson.core.JacksonException;

/** A shard's record on other nodes. Every piece is the same on all its replicas, so any may fail part-way. */
final class RemoteLog {
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final Duration PATIENCE_FOR_SEAL = Duration.ofSeconds(40);

    private final Logs logs;
    private final String name;
    private final List<URI> replicas;
    private ByteString page = ByteString.EMPTY;
    private long pageNumber = -1;

    RemoteLog(Logs logs, String name) {
        this.logs = logs;
        this.name = name;
        this.replicas = new ArrayList<>(logs.others(name));
    }

    ShardHead head(boolean seal) throws IOException {
        return ShardHead.parseFrom(fetch("head?seal=" + seal, seal ? PATIENCE_FOR_SEAL : PATIENCE));
    }

    /** As it stands now. With an epoch, its tail has only what concerns that. */
    LogRecord current(OptionalLong epoch) throws IOException {
        LedgerTail tail = LedgerTail.of(name, TailCopy.parseFrom(fetch("tail?epoch=" + epoch.orElse(-1), PATIENCE)));
        return new LogRecord(chainTo(tail.head()), Optional.of(tail));
    }

    Chain asOf(long number) throws IOException {
        return chainTo(link(number));
    }

    private Chain chainTo(Link head) {
        record Fetched(RemoteLog log, Link head) implements Chain {
            @Override
            public Link link(long number) throws IOException {
                return number == head.number() ? head : log.link(number);
            }

            @Override
            public SegmentFile file(long number) throws IOException {
                return new SegmentFile(log.fetch("segments/" + number, PATIENCE), number);
            }
        }
        return new Fetched(this, head);
    }

    private Link link(long number) throws IOException {
        long wanted = (number - 1) / LogRoutes.LINKS_PER_PAGE;
        if (wanted != pageNumber) {
            page = fetch("links/" + wanted, PATIENCE);
            pageNumber = wanted;
        }
        int offset = (int) ((number - 1) % LogRoutes.LINKS_PER_PAGE) * Link.BYTES;
        if (offset >= page.size()) {
            throw HttpException.unavailable("shard " + name + " has no segment " + number + " yet: try again");
        }
        return Link.read(name, page.substring(offset).asReadOnlyByteBuffer());
    }

    /** A replica that fails goes to the back, so that it costs its wait only once. */
    private ByteString fetch(String path, Duration patience) throws InterruptedIOException {
        String problem = "this node knows of none";
        for (int tries = replicas.size(); tries > 0; tries--) {
            URI address = replicas.getFirst().resolve(LogRoutes.LOG.replace("{log}", name) + path);
            var answer = logs.client()
                    .sendAsync(HttpRequest.newBuilder(address).build(), HttpResponse.BodyHandlers.ofByteArray());
            try {
                HttpResponse<byte[]> response = answer.get(patience.toMillis(), TimeUnit.MILLISECONDS);
                if (response.statusCode() == 200) {
                    return ByteString.copyFrom(response.body());
                }
                problem =
                        Json.MAPPER.readTree(response.body()).path("error").asString("status " + response.statusCode());
            } catch (ExecutionException | TimeoutException | JacksonException failure) {
                problem = address.getAuthority() + " did not answer";
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("the query was given up");
            } finally {
                answer.cancel(true);
            }
            replicas.add(replicas.removeFirst());
        }
        throw HttpException.unavailable("no replica of " + (Shards.isShard(name) ? "shard " : "pool ") + name
                + " can give its record now (" + problem + "): try again");
    }
}
