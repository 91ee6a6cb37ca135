package tidewell.dispatch.replay;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.ReportRow;
import tidewell.protocol.ReportRows;

/** A queue of reports as they were encoded. Its room is used again and again, so it makes no garbage. */
final class ReportRing {
    private static final int BLOCK_BYTES = 8 << 10;
    private static final int LINE_BYTES = 64;

    // What comes before each report. Times and numbers count from their block's first.
    private static final int SLOT = 0;
    private static final int SIZE_AND_SERIAL = 4;
    private static final int HEARD_MILLIS = 8;
    private static final int NUMBER = 12;
    // The next two are not as the unit encoded them.
    private static final int PERIOD_MILLIS = 16;
    private static final int HELD_UP_MILLIS = 18;

    private static final int HEADER_BYTES = 20;

    private static final class Block {
        final ByteBuffer bytes;
        int usedBytes;
        long firstNumber;
        long firstMillis;

        @Nullable
        Block next;

        Block(int size) {
            bytes = ByteBuffer.allocate(size + ReportRows.PADDING_BYTES).order(ByteOrder.nativeOrder());
        }

        int size() {
            return bytes.capacity() - ReportRows.PADDING_BYTES;
        }

        /** It was last used seconds ago. Its lines come side by side in so short a loop, and would else be waited for in turn. */
        Block fetched() {
            byte[] array = bytes.array();
            int sum = 0;
            for (int at = 0; at < array.length; at += LINE_BYTES) {
                sum += array[at];
            }
            array[array.length - 1] = (byte) sum;
            return this;
        }
    }

    /** Shows one report after another, and then those that are added meanwhile. It is void once its report is removed. */
    static final class Cursor {
        private Block block;
        private int at;

        private Cursor(Block block, int at) {
            this.block = block;
            this.at = at;
        }

        boolean hasReport() {
            if (at == block.usedBytes && block.next != null) {
                block = block.next.fetched();
                at = 0;
            }
            return at < block.usedBytes;
        }

        void advance() {
            at += HEADER_BYTES + size();
        }

        int slot() {
            return block.bytes.getInt(at + SLOT);
        }

        /** Its place among all reports. */
        long number() {
            return block.firstNumber + block.bytes.getInt(at + NUMBER);
        }

        /** Its place among its unit's, which wraps. */
        byte serial() {
            return (byte) block.bytes.getInt(at + SIZE_AND_SERIAL);
        }

        void setSerial(byte serial) {
            block.bytes.putInt(at + SIZE_AND_SERIAL, size() << Byte.SIZE | Byte.toUnsignedInt(serial));
        }

        long heardMillis() {
            return block.firstMillis + block.bytes.getInt(at + HEARD_MILLIS);
        }

        int heldUpMillis() {
            return block.bytes.getChar(at + HELD_UP_MILLIS);
        }

        private int size() {
            return block.bytes.getInt(at + SIZE_AND_SERIAL) >>> Byte.SIZE;
        }

        ReportRow decode(ReportRows into) {
            try {
                into.clear();
                ReportRow row = into.decode(block.bytes.array(), at + HEADER_BYTES, at + HEADER_BYTES + size());
                row.setSlot(slot());
                row.setPeriodMs(block.bytes.getChar(at + PERIOD_MILLIS));
                row.setHeldUpMillis(heldUpMillis());
                return row;
            } catch (InvalidProtocolBufferException malformed) {
                throw new IllegalStateException("a report that was decoded once does not decode again", malformed);
            }
        }
    }

    private Block newest = new Block(0);
    private final Cursor oldest = new Cursor(newest, 0);
    private @Nullable Block spares;
    private long spareBytes;
    private long heldBytes;
    private int count;

    int count() {
        return count;
    }

    long heldBytes() {
        return heldBytes;
    }

    void add(ReportRow report, long number, long heardMillis) {
        int at = begin(report.getSlot(), report.encodedSize(), (byte) 0, number, heardMillis);
        long periodMillis = Math.min(Integer.toUnsignedLong(report.getPeriodMs()), Character.MAX_VALUE);
        newest.bytes.putChar(at + PERIOD_MILLIS, (char) periodMillis).putChar(at + HELD_UP_MILLIS, (char)
                report.heldUpMillis());
        report.copyEncoded(newest.bytes.array(), at + HEADER_BYTES);
    }

    void add(Cursor report) {
        int at = begin(report.slot(), report.size(), report.serial(), report.number(), report.heardMillis());
        System.arraycopy(
                report.block.bytes.array(),
                report.at + PERIOD_MILLIS,
                newest.bytes.array(),
                at + PERIOD_MILLIS,
                HEADER_BYTES - PERIOD_MILLIS + report.size());
    }

    /** Writes what comes before its period, and gives its place. */
    private int begin(int slot, int size, byte serial, long number, long heardMillis) {
        if (newest.usedBytes + HEADER_BYTES + size > newest.size()
                || Math.max(heardMillis - newest.firstMillis, number - newest.firstNumber) > Integer.MAX_VALUE) {
            newest = newest.next = emptyBlock(HEADER_BYTES + size);
            newest.firstNumber = number;
            newest.firstMillis = heardMillis;
        }
        int at = newest.usedBytes;
        newest.bytes
                .putInt(at + SLOT, slot)
                .putInt(at + SIZE_AND_SERIAL, size << Byte.SIZE | Byte.toUnsignedInt(serial))
                .putInt(at + HEARD_MILLIS, (int) (heardMillis - newest.firstMillis))
                .putInt(at + NUMBER, (int) (number - newest.firstNumber));
        newest.usedBytes += HEADER_BYTES + size;
        heldBytes += HEADER_BYTES + size;
        count++;
        return at;
    }

    private Block emptyBlock(int leastBytes) {
        Block spare = spares;
        if (spare == null || spare.size() < leastBytes) {
            return new Block(Math.max(BLOCK_BYTES, leastBytes));
        }
        spares = spare.next;
        spareBytes -= spare.size();
        spare.next = null;
        spare.usedBytes = 0;
        return spare.fetched();
    }

    boolean isEmpty() {
        Block before = oldest.block;
        boolean empty = !oldest.hasReport();
        if (oldest.block != before && before.size() == BLOCK_BYTES && spareBytes <= heldBytes / 8) {
            before.next = spares;
            spares = before;
            spareBytes += BLOCK_BYTES;
        }
        return empty;
    }

    /** Like the next, only after {@link #isEmpty} has said that there is one. */
    Cursor oldest() {
        return oldest;
    }

    void removeOldest() {
        heldBytes -= HEADER_BYTES + oldest.size();
        count--;
        oldest.advance();
    }

    Cursor fromOldest() {
        return new Cursor(oldest.block, oldest.at);
    }
}
