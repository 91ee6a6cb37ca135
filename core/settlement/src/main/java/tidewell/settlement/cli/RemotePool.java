package tidewell.settlement.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.LongConsumer;
import tidewell.input.InputException;
import tidewell.input.Names;
import tidewell.settlement.Question;
import tidewell.settlement.export.SegmentBundle;
import tidewell.settlement.proof.ChainAudit;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.web.NodeClient;

/** One pool's record on a running cluster. */
record RemotePool(NodeClient client, String name) {

    RemotePool {
        checked(name);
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

    Checkpoint checkpoint(Question question) throws IOException {
        try (InputStream in = open(Checkpoint.FILE, question)) {
            return Checkpoint.parse("the node's answer", new String(in.readAllBytes(), US_ASCII));
        }
    }

    /** Has all that is committed now sealed. */
    Checkpoint seal() throws IOException {
        return checkpoint(Question.EVERYTHING.with("seal", true));
    }

    /** Brings the folder up to the checkpoint, which is written last. */
    void download(Question question, Checkpoint checkpoint, SegmentFolder folder, LongConsumer received)
            throws IOException {
        try (InputStream in = open("segments.zip", question.with("as_of", checkpoint.segments()))) {
            SegmentBundle.read(in, folder, received);
        }
        ChainAudit.checkHead(folder, checkpoint);
        folder.write(Checkpoint.FILE, checkpoint.text().getBytes(US_ASCII));
    }

    private InputStream open(String below, Question question) {
        return client.open(path(below) + "?" + question.queryString());
    }
}
