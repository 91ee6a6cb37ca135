package tidewell.desk.record.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;
import tidewell.settlement.Document;
import tidewell.settlement.Question;
import tidewell.settlement.export.ExportEvidence;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.query.Scanner;
import tidewell.settlement.query.Times;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.segment.StoredSegments;
import tidewell.settlement.statement.Edition;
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
        write(StoredRecord.open(evidence(export), Question.EVERYTHING), document, progress, out);
    }

    /** Of the pool's own log. No table passes over a shard's segment that it lacks. */
    private ExportEvidence needs(Chain chain) throws IOException {
        var needed = new ExportEvidence(chain, new Question(question).selection());
        if (Edition.numbered(format).includes(Edition.FIFTH)) {
            needed.addNotices();
        }
        if (documents.contains(Document.SERIES)) {
            needed.addSeries(Edition.numbered(format));
        }
        return needed;
    }

    /** A table that it leaves out must not pass for a checked one. */
    Manifest withTablesIn(Path export) {
        return new Manifest(
                format,
                question,
                Stream.of(Document.values())
                        .filter(table -> documents.contains(table) || Files.exists(export.resolve(table.path())))
                        .toList());
    }

    void write(PoolRecord record, Document document, DoubleConsumer progress, OutputStream out) throws IOException {
        Scanner scanner = selection -> record.scan(selection).reportingTo(progress);
        document.write(scanner, new Question(question).with("sealed_only", true), Edition.numbered(format), out);
    }

    /** The segments that this export's tables rest on, and that retention may have taken. */
    Set<Long> cutDownIn(Path folder) throws IOException {
        return needs(StoredRecord.open(evidence(folder), Question.EVERYTHING)
                        .own()
                        .chain())
                .checkIn(new StoredSegments(evidence(folder)));
    }

    /** Nothing in an export shows whether its pool went on after its last segment. */
    Optional<String> earlyEndIn(Path folder) throws IOException {
        long lastMicros = Chain.in(evidence(folder)).head().lastMicros();
        long toMicros = new Question(question).selection().toMicros();
        return Optional.of("the evidence ends at " + Times.text(lastMicros)
                        + ", before its period ends, and lacks whatever came later")
                .filter(_ -> toMicros != Long.MAX_VALUE && lastMicros < toMicros);
    }
}
