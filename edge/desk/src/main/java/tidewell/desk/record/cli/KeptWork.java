package tidewell.desk.record.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import tidewell.settlement.Document;
import tidewell.settlement.proof.FileAudit.Source;

/**
 * What need not be worked out again for a day's latest issue. It is no part of any issue, and may be deleted at any time.
 * Each file is named after what it was made from, so a stale one is never found.
 */
record KeptWork(Issues issues) {
    private static final String CHECKED = "checked";
    private static final String TOTALS = "owner-totals";

    /** Whether this record has been found to give the latest issue. */
    boolean isCheckedAgainst(String record) throws IOException {
        return issues.exist() && Files.exists(file(CHECKED, record));
    }

    void noteChecked(String record) throws IOException {
        keep(CHECKED, record, _ -> {});
    }

    /** The owners' table with one row for each owner. */
    Path ownerTotals() throws IOException {
        Path file = file(TOTALS, "");
        if (!Files.exists(file)) {
            keep(
                    TOTALS,
                    "",
                    out -> MonthTotals.writeOwnersOfADay(issues.latest().resolve(Document.OWNERS.path()), out));
        }
        return file;
    }

    private void keep(String kind, String key, Source source) throws IOException {
        Path file = file(kind, key);
        Outputs.file(file, source);
        try (var others = Files.newDirectoryStream(folder(), kind + "-*.csv")) {
            for (Path other : others) {
                if (!other.equals(file)) {
                    Files.deleteIfExists(other);
                }
            }
        }
    }

    private Path folder() {
        return issues.folder().resolve(".cache");
    }

    private Path file(String kind, String key) throws IOException {
        Path latest = issues.latest();
        var madeFrom = new StringBuilder(key + " " + latest.getFileName());
        try (var files = Files.list(latest)) {
            for (Path each : files.sorted().toList()) {
                madeFrom.append(
                        " %s %d %s".formatted(each.getFileName(), Files.size(each), Files.getLastModifiedTime(each)));
            }
        }
        return folder().resolve(
                        kind + "-" + UUID.nameUUIDFromBytes(madeFrom.toString().getBytes(UTF_8)) + ".csv");
    }
}
