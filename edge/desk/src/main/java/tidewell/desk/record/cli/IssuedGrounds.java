package tidewell.desk.record.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.function.Predicate;
import java.util.zip.GZIPOutputStream;
import tidewell.common.InputException;
import tidewell.common.TextFiles;
import tidewell.settlement.Document;
import tidewell.settlement.proof.FileAudit.Source;

/** The commands and records that an issue rests on, as its folder keeps them. See {@code GroundsTable}. */
record IssuedGrounds(Path issue) {
    private Path file() {
        return issue.resolve(Document.GROUNDS.path() + ".gz");
    }

    /** Not in an issue of 0.5.0 or before. */
    boolean exist() {
        return Files.exists(file());
    }

    void write(Source table) throws IOException {
        Outputs.file(file(), out -> {
            var packed = new GZIPOutputStream(out);
            table.writeTo(packed);
            packed.finish();
        });
    }

    /** Whether the later ones have each of these commands, and a record for each that has one here. */
    boolean areAllIn(IssuedGrounds later) throws IOException {
        var digests = new HashSet<String>();
        var revisions = new HashSet<String>();
        var withoutRecord = new HashSet<String>();
        allRows(row -> {
            if (row.endsWith(",")) {
                digests.add(row);
                revisions.add(revisionIn(row));
            } else {
                withoutRecord.add(row);
            }
            return true;
        });
        return later.allRows(row -> {
                    digests.remove(row);
                    return row.endsWith(",") || withoutRecord.contains(row) || !revisions.contains(revisionIn(row));
                })
                && digests.isEmpty();
    }

    private boolean allRows(Predicate<String> test) throws IOException {
        try (var rows = new BufferedReader(TextFiles.open(file()))) {
            return rows.lines().skip(1).allMatch(test);
        } catch (UncheckedIOException | IndexOutOfBoundsException problem) {
            throw new InputException(file() + " has been changed: put it back as it was issued", problem);
        }
    }

    /** Its first three cells, which are numbers. */
    private static String revisionIn(String row) {
        int second = row.indexOf(',', row.indexOf(',') + 1);
        return row.substring(0, row.indexOf(',', second + 1));
    }
}
