package tidewell.desk.record.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tidewell.common.InputException;
import tidewell.settlement.Document;

/** One period's statement and its numbered corrections, each in a folder. What has been issued is never rewritten. */
record Issues(Path folder) {
    static final List<Document> TABLES = List.of(Document.STATEMENT, Document.OWNERS);

    private static final Pattern ISSUE = Pattern.compile("statement|correction-([1-9][0-9]{0,5})");
    private static final String BASIS = "as-of.txt";
    private static final String UNFINISHED = "unfinished.txt";

    interface Tables {
        /** Into a new folder. */
        void writeAll(long asOf, Path folder) throws IOException;
    }

    enum Result {
        ISSUED,
        UNCHANGED,
        /** The record has lost some of what the latest issue rests on, so that one stands. */
        LACKING
    }

    static Issues of(Path root, String pool, Object period, ZoneId zone) {
        return new Issues(root.resolve(pool).resolve(period + "_" + zone.getId().replaceAll("[/:]", "-")));
    }

    /** The first, if there is none yet. */
    Path latest() {
        return numbered(Math.max(0, count() - 1));
    }

    /** For a source that may only be old. A shorter chain on a node has been restored. */
    void requireAsLongAs(long segments) throws IOException {
        Path latest = latest();
        if (count() > 0 && segments < basis(latest)) {
            throw new InputException(latest + " rests on " + basis(latest) + " segments, and this source has only "
                    + segments + ": read a newer one, or ask a node");
        }
    }

    /** @param unfinished why the period is not over, if it is not */
    Result issue(long asOf, Optional<String> unfinished, Tables tables) throws IOException {
        Path latest = latest();
        boolean first = count() == 0;
        var lacking = new AtomicBoolean();
        boolean issued = Outputs.newFolder(numbered(count()), next -> {
            boolean changed = first || (Files.exists(latest.resolve(UNFINISHED)) && unfinished.isEmpty());
            tables.writeAll(asOf, next);
            for (Document table : TABLES) {
                changed = changed || !sameFigures(latest.resolve(table.path()), next.resolve(table.path()));
            }
            changed = changed
                    || statesAnew(next, latest, Document.STATEMENT, "unmatched_up_kwh", "unmatched_down_kwh")
                    || statesAnew(next, latest, Document.OWNERS, MonthTotals.UNFOLLOWED);
            Outputs.file(next.resolve(BASIS), out -> out.write((asOf + "\n").getBytes(UTF_8)));
            if (unfinished.isPresent()) {
                Outputs.file(next.resolve(UNFINISHED), out -> out.write((unfinished.get() + "\n").getBytes(UTF_8)));
            }
            lacking.set(changed && !first && tables instanceof DayTables day && !hasAllOf(latest, next, asOf, day));
            return changed && !lacking.get();
        });
        return issued ? Result.ISSUED : lacking.get() ? Result.LACKING : Result.UNCHANGED;
    }

    /** An issue of 0.5.0 or before has only counts, which can hide a loss. So only its own chain corrects it. */
    private static boolean hasAllOf(Path issued, Path fresh, long asOf, DayTables tables) throws IOException {
        if (emptiesASchedule(issued, fresh)) {
            return false;
        }
        var grounds = new IssuedGrounds(issued);
        if (grounds.exist() && !grounds.areAllIn(new IssuedGrounds(fresh))) {
            return false;
        }
        String owners = Document.OWNERS.path();
        long basis = basis(issued);
        return (grounds.exist() && Grounds.availabilityIsKept(issued.resolve(owners), fresh.resolve(owners)))
                || (basis <= asOf && canBeMadeAgain(issued.resolve(owners), basis, fresh.resolve("again.csv"), tables));
    }

    /** Retention may have taken a quarter-hour's trades. */
    private static boolean emptiesASchedule(Path issued, Path fresh) throws IOException {
        var quarters = new HashSet<String>();
        IssuedRow.forEachIn(fresh.resolve(Document.STATEMENT.path()), row -> {
            if (row.isUnknown("scheduled_up_kwh")) {
                quarters.add(row.quarter());
            }
        });
        IssuedRow.forEachIn(issued.resolve(Document.STATEMENT.path()), row -> {
            if (row.isUnknown("scheduled_up_kwh") || mayHaveZeroForUnknown(row)) {
                quarters.remove(row.quarter());
            }
        });
        return !quarters.isEmpty();
    }

    /** So it was until 0.6.0, whose statements are known by their columns. */
    private static boolean mayHaveZeroForUnknown(IssuedRow row) {
        return !row.has("unmatched_up_kwh")
                && row.figure("scheduled_up_kwh").signum() == 0
                && row.figure("scheduled_down_kwh").signum() == 0;
    }

    /** An older release had no such columns, and they bear on pay. */
    private static boolean statesAnew(Path fresh, Path issued, Document table, String... columns) throws IOException {
        return states(fresh.resolve(table.path()), columns) && !states(issued.resolve(table.path()), columns);
    }

    private static boolean states(Path table, String... columns) throws IOException {
        var any = new AtomicBoolean();
        IssuedRow.forEachIn(table, row -> {
            for (String column : columns) {
                if (!row.isUnknown(column) && row.figure(column).signum() != 0) {
                    any.set(true);
                }
            }
        });
        return any.get();
    }

    /** If so, the chain that it was issued from has only grown. */
    private static boolean canBeMadeAgain(Path issued, long basis, Path scratch, DayTables tables) throws IOException {
        try {
            Outputs.file(scratch, out -> tables.writeOwners(basis, out));
            return Grounds.areAlike(issued, scratch);
        } catch (InputException | IOException shardWentBack) {
            return false;
        } finally {
            Files.deleteIfExists(scratch);
        }
    }

    boolean isUnfinished() {
        return Files.exists(latest().resolve(UNFINISHED));
    }

    boolean exist() {
        return count() > 0;
    }

    /** With those that have been moved away, as far as a later one shows them. */
    private int count() {
        if (!Files.isDirectory(folder)) {
            return 0;
        }
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.map(entry -> ISSUE.matcher(entry.getFileName().toString()))
                    .filter(Matcher::matches)
                    .mapToInt(name -> name.group(1) == null ? 1 : Integer.parseInt(name.group(1)) + 1)
                    .max()
                    .orElse(0);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private Path numbered(int number) {
        return folder.resolve(number == 0 ? "statement" : "correction-" + number);
    }

    /** Columns that a newer release has added at the end are no reason for a correction. */
    private static boolean sameFigures(Path issued, Path fresh) throws IOException {
        try (var old = Files.newBufferedReader(issued);
                var now = Files.newBufferedReader(fresh)) {
            for (String line = old.readLine(); line != null; line = old.readLine()) {
                String other = now.readLine();
                if (other == null || !(other + ",").startsWith(line + ",")) {
                    return false;
                }
            }
            return now.readLine() == null;
        }
    }

    private static long basis(Path issue) throws IOException {
        try {
            return Long.parseLong(Files.readString(issue.resolve(BASIS)).strip());
        } catch (NumberFormatException problem) {
            throw new InputException(
                    issue.resolve(BASIS) + " must hold the number of a segment: put it back as it was issued", problem);
        }
    }
}
