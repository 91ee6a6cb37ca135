package tidewell.desk.record.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import tidewell.common.Durable;
import tidewell.common.InputException;
import tidewell.common.Names;
import tidewell.desk.record.http.LogState;
import tidewell.protocol.Shards;
import tidewell.settlement.Question;
import tidewell.settlement.export.SegmentBundle;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.proof.PoolAudit;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.wire.ShardHead;
import tidewell.web.NodeClient;

/** One pool's record on a running cluster. */
record RemotePool(NodeClient client, String name) {

    RemotePool {
        checked(Shards.poolOf(name));
    }

    /** The name also becomes that of a folder. */
    static String checked(String name) {
        Names.poolProblem(name).ifPresent(problem -> {
            throw new InputException("pool: " + problem);
        });
        return name;
    }

    String path(String below) {
        return "/v1/pools/" + name + "/" + below;
    }

    void copy(String below, Question question, OutputStream out) throws IOException {
        try (InputStream in = open(below, question)) {
            in.transferTo(out);
        }
    }

    ByteString read(String below) throws IOException {
        try (InputStream in = open(below, Question.EVERYTHING)) {
            return ByteString.readFrom(in);
        }
    }

    Checkpoint checkpoint(Question question) throws IOException {
        try (InputStream in = open(Checkpoint.FILE, question)) {
            return Checkpoint.parse("the node's answer", new String(in.readAllBytes(), US_ASCII));
        }
    }

    LogState state() {
        return client.get(path("restoration"), LogState.class);
    }

    /** Of this pool's own log or of a shard's. Retention leaves a stub, which has the link. */
    SegmentFile segment(String log, long number) throws IOException {
        Question question = Question.EVERYTHING
                .with("after", number - 1)
                .with("shard", Shards.isShard(log) ? Shards.numberOf(log) : null);
        try (InputStream in = segments(question)) {
            return SegmentBundle.first(in, number);
        }
    }

    /** Has all that is committed now sealed. */
    Checkpoint seal() throws IOException {
        return checkpoint(Question.EVERYTHING.with("seal", true));
    }

    /** Fetches the evidence for a question into a new folder. */
    void export(Question question, Checkpoint checkpoint, SegmentFolder folder, DoubleConsumer progress)
            throws IOException {
        download(checkpoint, folder, _ -> question.with("links", "packed"), progress);
    }

    /** Fetches every segment that the folder lacks. */
    void backUp(Checkpoint checkpoint, SegmentFolder folder, DoubleConsumer progress) throws IOException {
        download(checkpoint, folder, held -> Question.EVERYTHING.with("after", held), progress);
    }

    /** The pool's own chain vouches for its shards', so it comes after them, and the checkpoint last. */
    private void download(
            Checkpoint checkpoint, SegmentFolder folder, LongFunction<Question> asking, DoubleConsumer progress)
            throws IOException {
        List<ShardHead> shards = checkpoint.shards().stream()
                .filter(shard -> shard.getSegments() > 0)
                .toList();
        double logs = shards.size() + 1.0;
        for (ShardHead shard : shards) {
            SegmentFolder beside = folder.ofShard(shard.getName());
            LongFunction<Question> ofShard = held ->
                    asking.apply(Math.min(held, shard.getSegments())).with("shard", Shards.numberOf(shard.getName()));
            fetch(
                    checkpoint,
                    beside,
                    ofShard,
                    number -> progress.accept((shards.indexOf(shard) + (double) number / shard.getSegments()) / logs));
            PoolAudit.checkHead(beside, shard);
        }
        fetch(
                checkpoint,
                folder,
                asking,
                number -> progress.accept((shards.size() + (double) number / checkpoint.segments()) / logs));
        PoolAudit.checkHead(folder, checkpoint);
        folder.write(Checkpoint.FILE, checkpoint.text().getBytes(US_ASCII));
    }

    private void fetch(
            Checkpoint checkpoint, SegmentFolder folder, LongFunction<Question> asking, LongConsumer received)
            throws IOException {
        Durable.createFolder(folder.path());
        long held = folder.highest();
        try (InputStream in = segments(asking.apply(held).with("as_of", checkpoint.segments()))) {
            SegmentBundle.read(in, folder, received);
        }
    }

    InputStream segments(Question question) {
        return open("segments.zip", question);
    }

    private InputStream open(String below, Question question) {
        return client.open(path(below) + "?" + question.queryString());
    }
}
