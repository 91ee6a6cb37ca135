package tidewell.desk.record.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;
import tidewell.settlement.Document;
import tidewell.settlement.Question;
import tidewell.settlement.export.Edition;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.query.Scanner;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.web.Json;
import tools.jackson.core.JacksonException;

/** Says what an export claims to be, so that its tables can be made again from its evidence and compared. */
record Manifest(int format, Map<String, String> question, List<Document> documents) {
    static final int FORMAT = Edition.CURRENT.number();
    static final String FILE = "export.json";

    static SegmentFolder evidence(Path export) {
        return new SegmentFolder(export.resolve("evidence"));
    }

    static Manifest read(Path export) throws AuditFailure {
        if (!Files.exists(export.resolve(FILE))) {
            throw new AuditFailure(FILE + " is missing, so the tables cannot be checked");
        }
        try {
            Manifest manifest = Json.MAPPER.readValue(export.resolve(FILE), Manifest.class);
            if (manifest.format >= 1
                    && manifest.format <= FORMAT
                    && manifest.question != null
                    && manifest.documents != null) {
                return manifest;
            }
        } catch (JacksonException problem) {
            throw new AuditFailure(FILE + " is altered: " + problem.getOriginalMessage());
        }
        throw new AuditFailure(FILE + " is altered, or of a newer version than this program");
    }

    void write(Path export, Document document, DoubleConsumer progress, OutputStream out) throws IOException {
        PoolRecord record = StoredRecord.open(evidence(export), Question.EVERYTHING);
        Scanner scanner = selection -> record.scan(selection).reportingTo(progress);
        document.write(scanner, new Question(question).with("sealed_only", true), Edition.numbered(format), out);
    }
}
