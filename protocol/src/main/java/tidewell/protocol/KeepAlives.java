package tidewell.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.KeptAlive;
import tidewell.protocol.log.Setpoints;

/** Packs a revision's keep-alives for the log, and lists them again. See journal/decisions/keep-alive.md. */
public final class KeepAlives {
    private static final int MOST_BYTES_OF_ONE = 15;

    /** A power of two, and several times the revisions within the longest hold. */
    private static final int PLACES = 1_024;

    private KeepAlives() {}

    public static Setpoints packed(Setpoints revision) {
        if (!revision.hasKeepAlives()) {
            return revision;
        }
        var packed = KeptAlive.newBuilder();
        packSlots(revision.getKeepAlives(), packed);
        try {
            packValues(revision.getKeepAlives(), packed);
        } catch (IOException noRoom) {
            throw new UncheckedIOException(noRoom);
        }
        return revision.toBuilder().clearKeepAlives().setKeptAlive(packed).build();
    }

    private static void packSlots(Setpoints listed, KeptAlive.Builder packed) {
        var used = new BitSet();
        for (int i = 0; i < listed.getSlotsCount(); ) {
            int number = listed.getSlots(i) / Long.SIZE;
            long word = 0;
            for (; i < listed.getSlotsCount() && listed.getSlots(i) / Long.SIZE == number; i++) {
                if (i > 0 && listed.getSlots(i) <= listed.getSlots(i - 1)) {
                    throw new IllegalArgumentException(
                            "a plan's slots do not rise, so its values would go to other units");
                }
                word |= 1L << listed.getSlots(i);
            }
            used.set(number);
            packed.addWords(word);
        }
        packed.setUsedWords(UnsafeByteOperations.unsafeWrap(used.toByteArray()));
    }

    private static void packValues(Setpoints listed, KeptAlive.Builder packed) throws IOException {
        byte[] bytes = new byte[listed.getSlotsCount() * MOST_BYTES_OF_ONE];
        var values = CodedOutputStream.newInstance(bytes);
        // A pair that has lost its place here is only listed once more.
        int[] pairByPlace = new int[Math.min(PLACES, 4 * Integer.highestOneBit(listed.getSlotsCount()))];
        for (int i = 0; i < listed.getSlotsCount(); i++) {
            long stamp = listed.getKeptStamps(i);
            int paceMillis = listed.getPaceMsCount() == 0 ? 0 : listed.getPaceMs(i);
            int place =
                    ((int) Stamp.epoch(stamp) * 101 + Stamp.revision(stamp) + paceMillis) & (pairByPlace.length - 1);
            int pair = pairByPlace[place];
            if (i == 0 || packed.getStamps(pair) != stamp || packed.getPaceMs(pair) != paceMillis) {
                pair = pairByPlace[place] = packed.getStampsCount();
                packed.addStamps(stamp).addPaceMs(paceMillis);
            }
            values.writeSInt32NoTag(listed.getWatts(i));
            values.writeUInt32NoTag(listed.getHoldMs(i));
            values.writeUInt32NoTag(pair);
        }
        packed.setValues(UnsafeByteOperations.unsafeWrap(bytes, 0, values.getTotalBytesWritten()));
    }

    /** The reverse, for a whole entry. One of 0.5.0 has them listed already. */
    public static Entry listed(Entry logged) {
        Setpoints revision = logged.getAllocation().getSetpoints();
        if (!revision.hasKeptAlive()) {
            return logged;
        }
        var entry = logged.toBuilder();
        try {
            entry.getAllocationBuilder()
                    .getSetpointsBuilder()
                    .clearKeptAlive()
                    .setKeepAlives(list(revision.getKeptAlive(), revision.getPaceMsCount() > 0));
        } catch (IOException malformed) {
            throw new UncheckedIOException("the log holds keep-alives that this release cannot read", malformed);
        }
        return entry.build();
    }

    private static Setpoints.Builder list(KeptAlive packed, boolean paced) throws IOException {
        var listed = Setpoints.newBuilder();
        var used = BitSet.valueOf(packed.getUsedWords().asReadOnlyByteBuffer());
        CodedInputStream values = packed.getValues().newCodedInput();
        for (int i = 0, number = used.nextSetBit(0); number >= 0; i++, number = used.nextSetBit(number + 1)) {
            for (long word = packed.getWords(i); word != 0; word &= word - 1) {
                listed.addSlots(number * Long.SIZE + Long.numberOfTrailingZeros(word))
                        .addWatts(values.readSInt32())
                        .addHoldMs(values.readUInt32());
                int pair = values.readUInt32();
                listed.addKeptStamps(packed.getStamps(pair));
                if (paced) {
                    listed.addPaceMs(packed.getPaceMs(pair));
                }
            }
        }
        return listed;
    }
}
