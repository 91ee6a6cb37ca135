package tidewell.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import tidewell.web.identity.Distrust;

/**
 * What a node has revoked or on hold, laid out once so that a peer can be sent what it lacks in small pieces. The lines fall
 * into parts by their hashes, and only those parts are sent whose digests differ.
 */
final class RevokedLines {
    /** About 50 kB. */
    static final int MAX_LINES_OF_PIECE = 500;

    private static final int PARTS = 256;

    /** The asker's own digests, and the part and the line in it from which to go on. */
    record Wanted(List<Long> digests, int part, int line) {
        Wanted after(Piece piece) {
            return new Wanted(digests, piece.nextPart(), piece.nextLine());
        }
    }

    record Piece(long version, List<String> lines, int nextPart, int nextLine) {
        boolean last() {
            return nextPart == PARTS;
        }
    }

    private final Distrust of;
    private final List<List<String>> parts =
            Stream.<List<String>>generate(ArrayList::new).limit(PARTS).toList();
    private final List<Long> digests;
    private final long version;

    RevokedLines(Distrust of) {
        this.of = of;
        of.certificateLines()
                .sorted()
                .forEach(
                        line -> parts.get(Math.floorMod(line.hashCode(), PARTS)).add(line));
        digests = parts.stream().map(RevokedLines::digest).toList();
        version = digest(digests);
    }

    private static long digest(List<?> items) {
        return UUID.nameUUIDFromBytes(items.toString().getBytes(US_ASCII)).getLeastSignificantBits();
    }

    RevokedLines replacedBy(Distrust next) {
        return next.equals(of) ? this : new RevokedLines(next);
    }

    /** Nodes that have the same lines have the same version. */
    long version() {
        return version;
    }

    /** The first question to a peer whose version is another. */
    Wanted lacking() {
        return new Wanted(digests, 0, 0);
    }

    Piece piece(Wanted wanted) {
        var lines = new ArrayList<String>();
        for (int part = wanted.part(); part < PARTS; part++) {
            if (!digests.get(part).equals(wanted.digests().get(part))) {
                List<String> all = parts.get(part);
                int from = part == wanted.part() ? Math.min(wanted.line(), all.size()) : 0;
                int until = Math.min(all.size(), from + MAX_LINES_OF_PIECE - lines.size());
                lines.addAll(all.subList(from, until));
                if (until < all.size()) {
                    return new Piece(version, lines, part, until);
                }
            }
        }
        return new Piece(version, lines, PARTS, 0);
    }
}
