package tidewell.replication.storage;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A file's name. A new generation starts with each snapshot and each start of the replica. The newest snapshot, and
 * the logs from its generation on, are the replica's whole state.
 */
public record StoredFile(Kind kind, long generation) {
    private static final int DIGITS = 10;
    private static final Pattern NAME = Pattern.compile("^(\\d{10,18})\\.(log|snapshot|partial)$");

    public enum Kind {
        LOG,
        SNAPSHOT,
        /** A snapshot, or a copy of a log, that is still being written. */
        PARTIAL
    }

    /** Oldest first. Other names are left out. */
    static List<StoredFile> among(List<String> names) {
        return names.stream()
                .flatMap(name -> NAME.matcher(name).results())
                .map(StoredFile::of)
                .sorted(Comparator.comparingLong(StoredFile::generation).thenComparing(StoredFile::kind))
                .toList();
    }

    private static StoredFile of(MatchResult name) {
        return new StoredFile(Kind.valueOf(name.group(2).toUpperCase(Locale.ROOT)), Long.parseLong(name.group(1)));
    }

    public String name() {
        String number = Long.toString(generation);
        return "0".repeat(Math.max(0, DIGITS - number.length())) + number + "."
                + kind.name().toLowerCase(Locale.ROOT);
    }
}
