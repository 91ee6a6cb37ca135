package tidewell.dispatch.replay;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** What a log's leaders have learned of its units, as this replica last heard it. It is only in memory, since it can be learned again. */
public final class PlannerCheckpoint {
    /** Only a planner can read the lessons. */
    public record Piece(int fromSlot, int toSlot, ByteString lessons, long takenMillis) {}

    private final NavigableMap<Integer, Piece> byFirstSlot = new TreeMap<>();

    public void put(Piece piece) {
        byFirstSlot.put(piece.fromSlot(), piece);
    }

    public Optional<Piece> pieceFrom(int slot) {
        return Optional.ofNullable(byFirstSlot.get(slot));
    }

    /** Those that have any of these slots. */
    List<Piece> piecesOf(int fromSlot, int toSlot) {
        return byFirstSlot.headMap(toSlot).values().stream()
                .filter(piece -> piece.toSlot() > fromSlot)
                .toList();
    }
}
