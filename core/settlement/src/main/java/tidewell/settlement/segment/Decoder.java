package tidewell.settlement.segment;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads what an {@link Encoder} wrote. Bytes that are not that end in an unchecked exception or in wrong rows. */
final class Decoder implements Coder {
    private final byte[] tokenAt = new byte[CONTEXTS << PROBABILITY_BITS];
    /** By symbol: its frequency in the upper half, and its start in the lower. */
    private final int[] ranges = new int[CONTEXTS * TOKENS];

    private final int[] lowBits;
    private final char[] words;
    private int state;
    private int nextWord;
    private long nextBit;

    Decoder(byte[] section) throws IOException {
        var in = ByteBuffer.wrap(section);
        byte[] packed = new byte[Math.min(in.getInt(), in.remaining())];
        in.get(packed);
        var tables = ByteBuffer.wrap(Compression.unpack(packed));
        for (int context = 0; context < CONTEXTS; context++) {
            int base = context << PROBABILITY_BITS;
            int start = 0;
            for (int token = 0; token < TOKENS; token++) {
                int frequency = tables.getChar();
                ranges[context * TOKENS + token] = frequency << Character.SIZE | start;
                Arrays.fill(tokenAt, base + start, base + start + frequency, (byte) token);
                start += frequency;
            }
        }
        int lowWords = Math.min(in.getInt(), in.remaining());
        lowBits = new int[lowWords + 1];
        in.asIntBuffer().get(lowBits, 0, lowWords);
        state = in.position(in.position() + lowWords * Integer.BYTES).getInt();
        words = new char[in.remaining() / Character.BYTES];
        in.asCharBuffer().get(words);
    }

    @Override
    public int code(int context, int ignored) {
        int point = state & ((1 << PROBABILITY_BITS) - 1);
        int token = tokenAt[context << PROBABILITY_BITS | point];
        int range = ranges[context * TOKENS + token];
        state = (range >>> Character.SIZE) * (state >>> PROBABILITY_BITS) + point - (char) range;
        if (state < STATE_FLOOR) {
            state = state << WORD_BITS | words[nextWord++];
        }
        if (token < SMALL) {
            return token;
        }
        int width = (token >> 1) - 2;
        int word = (int) (nextBit / Integer.SIZE);
        long window = (long) lowBits[word + 1] << Integer.SIZE | Integer.toUnsignedLong(lowBits[word]);
        int low = (int) (window >>> (nextBit % Integer.SIZE)) & ((1 << width) - 1);
        nextBit += width;
        return (2 | (token & 1)) << width | low;
    }
}
