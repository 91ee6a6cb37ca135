package tidewell.replication.model;

import java.util.Comparator;
import tidewell.replication.format.LogEnd;

/** A place in the log, ordered as Raft orders logs: by term, then by index. */
public record Position(int term, long index) implements Comparable<Position> {
    public static final Position START = new Position(0, 0);

    private static final Comparator<Position> ORDER =
            Comparator.comparingInt(Position::term).thenComparingLong(Position::index);

    public boolean reaches(Position other) {
        return compareTo(other) >= 0;
    }

    public LogEnd logEnd(long committedIndex) {
        return LogEnd.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setCommittedIndex(committedIndex)
                .build();
    }

    @Override
    public int compareTo(Position other) {
        return ORDER.compare(this, other);
    }
}
