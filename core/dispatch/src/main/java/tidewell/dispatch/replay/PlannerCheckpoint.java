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

    /**
     * A piece is renewed every few seconds, so each takes the room of the one before it. New room would be copied by the
     * collector, and then fill the old generation. See journal/decisions/collecting.md.
     */
    private static final class Place {
        final int fromSlot;
        byte[] room = {};
        int usedBytes;
        int toSlot;
        long takenMillis;

        Place(int fromSlot) {
            this.fromSlot = fromSlot;
        }

        void take(Piece piece) {
            usedBytes = piece.lessons().size();
            if (usedBytes > room.length) {
                room = new byte[usedBytes + usedBytes / 32];
            }
            piece.lessons().copyTo(room, 0);
            toSlot = piece.toSlot();
            takenMillis = piece.takenMillis();
        }

        Piece copy() {
            return new Piece(fromSlot, toSlot, ByteString.copyFrom(room, 0, usedBytes), takenMillis);
        }
    }

    private final NavigableMap<Integer, Place> byFirstSlot = new TreeMap<>();

    public void put(Piece piece) {
        byFirstSlot.computeIfAbsent(piece.fromSlot(), Place::new).take(piece);
    }

    public Optional<Piece> pieceFrom(int slot) {
        return Optional.ofNullable(byFirstSlot.get(slot)).map(Place::copy);
    }

    /** Of the piece from this slot. */
    public Optional<Long> takenMillis(int slot) {
        return Optional.ofNullable(byFirstSlot.get(slot)).map(place -> place.takenMillis);
    }

    /** Those that have any of these slots. */
    List<Piece> piecesOf(int fromSlot, int toSlot) {
        return byFirstSlot.headMap(toSlot).values().stream()
                .filter(place -> place.toSlot > fromSlot)
                .map(Place::copy)
                .toList();
    }
}
