package tidewell.desk.record.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tidewell.common.InputException;
import tidewell.settlement.Document;
import tidewell.settlement.Question;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.proof.FileAudit;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.series.Series;
import tidewell.settlement.statement.Edition;

/** Makes an export's tables again from its evidence, whose chains have been checked, and says what ties each down. */
final class TableAudit {
    private final Path folder;
    private final SegmentFolder evidence;
    private final Manifest manifest;
    private final PrintWriter err;

    TableAudit(Path folder, Manifest manifest, PrintWriter err) {
        this.folder = folder;
        this.evidence = Manifest.evidence(folder);
        this.manifest = manifest.withTablesIn(folder);
        this.err = err;
    }

    /** Says whether all could be vouched for. */
    boolean check(List<Checkpoint> kept, PrintWriter out) throws IOException {
        PoolRecord record = StoredRecord.open(evidence, Question.EVERYTHING);
        Chain chain = record.own().chain();
        Set<Long> cutDown = manifest.cutDownIn(folder);
        Optional<Checkpoint> older = kept.stream()
                .filter(checkpoint -> checkpoint.pool().equals(chain.head().pool()))
                .max(Comparator.comparingLong(Checkpoint::segments))
                .filter(newest -> newest.segments() < chain.head().number());
        boolean vouched = cutDown.isEmpty();
        for (Document table : manifest.documents()) {
            compare(table, record);
            if (older.isEmpty() || isVouchedFor(older.get(), chain, table)) {
                out.println("ok " + table.path() + ": exactly the rows of "
                        + (manifest.question().isEmpty() ? "the whole record" : manifest.question()));
            } else {
                vouched = false;
                out.println(
                        "UNVOUCHED " + table.path()
                                + ": it agrees with the evidence, but rests on segments that are newer than your checkpoint. Ask for an export that is made with your file as --checkpoint");
            }
        }
        if (!cutDown.isEmpty()) {
            out.println(
                    "UNVOUCHED: of segments " + cutDown
                            + " there is only the link, as after retention. The tables lack any notice or standing target that those had for this period");
        }
        manifest.earlyEndIn(folder).ifPresent(words -> out.println("note: " + words));
        return vouched;
    }

    /** Anyone can add segments after those that it vouches for. */
    private boolean isVouchedFor(Checkpoint kept, Chain chain, Document table) {
        try {
            // The newest segment says where the pages are, and the export knew of no checkpoint. An earlier one does
            // for pages that are final.
            long segments = kept.segments();
            while (table == Document.SERIES && segments > 0 && !Files.exists(evidence.file(segments))) {
                segments--;
            }
            PoolRecord record = PoolRecord.sealed(
                    chain.asOf(segments),
                    kept.shards(),
                    shard -> Chain.in(evidence.ofShard(shard.getName())).asOf(shard.getSegments()));
            compare(table, record);
            return segments == kept.segments()
                    || new Series(record, false, Series.ReadsRows.NEVER, Edition.numbered(manifest.format()))
                            .isFinal(new Question(manifest.question()).selection());
        } catch (IOException | InputException _) {
            return false;
        }
    }

    private void compare(Document table, PoolRecord record) throws IOException {
        var progress = new Progress(err, "checking " + table.path());
        FileAudit.check(folder.resolve(table.path()), stream -> manifest.write(record, table, progress, stream));
    }
}
