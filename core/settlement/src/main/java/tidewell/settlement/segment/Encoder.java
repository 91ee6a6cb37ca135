package tidewell.settlement.segment;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Gathers tokens, and codes them last to first once their frequencies are known. */
final class Encoder implements Coder {
    private final int[] counts = new int[CONTEXTS * TOKENS];
    /** Each is context * TOKENS + token. */
    private char[] symbols = new char[1 << 12];

    private int[] lowBits = new int[1 << 12];
    private int symbolCount;
    private int lowWords;
    private long pendingBits;
    private int pendingCount;

    @Override
    public int code(int context, int value) {
        int token = value;
        if (value < 0 || value >= SMALL) {
            int width = Integer.SIZE - 2 - Integer.numberOfLeadingZeros(value);
            token = 2 * width + 2 + (value >>> width);
            putBits(value & ((1 << width) - 1), width);
        }
        if (symbolCount == symbols.length) {
            symbols = Arrays.copyOf(symbols, 2 * symbolCount);
        }
        symbols[symbolCount++] = (char) (context * TOKENS + token);
        counts[context * TOKENS + token]++;
        return value;
    }

    /**
     * The length of the tables and the tables, the number of words of low bits and those, the state, and the tokens.
     */
    byte[] finish() throws IOException {
        putBits(0, Integer.SIZE);
        var tables = ByteBuffer.allocate(counts.length * Character.BYTES);
        int[] starts = new int[counts.length];
        for (int context = 0; context < CONTEXTS; context++) {
            normalise(context * TOKENS, starts);
        }
        Arrays.stream(counts).forEach(frequency -> tables.putChar((char) frequency));
        char[] words = new char[symbolCount];
        int firstWord = words.length;
        int state = STATE_FLOOR;
        for (int i = symbolCount - 1; i >= 0; i--) {
            int frequency = counts[symbols[i]];
            if (state >= ((long) STATE_FLOOR << (WORD_BITS - PROBABILITY_BITS)) * frequency) {
                words[--firstWord] = (char) state;
                state >>>= WORD_BITS;
            }
            state = ((state / frequency) << PROBABILITY_BITS) + state % frequency + starts[symbols[i]];
        }
        byte[] packed = Compression.pack(tables.array());
        var out = ByteBuffer.allocate(
                packed.length + (3 + lowWords) * Integer.BYTES + (words.length - firstWord) * Character.BYTES);
        out.putInt(packed.length).put(packed).putInt(lowWords);
        Arrays.stream(lowBits, 0, lowWords).forEach(out::putInt);
        out.putInt(state).asCharBuffer().put(words, firstWord, words.length - firstWord);
        return out.array();
    }

    /** Scales one context's counts to their fixed sum, and leaves every token that occurs at least 1. */
    private void normalise(int base, int[] starts) {
        long total = Arrays.stream(counts, base, base + TOKENS).asLongStream().sum();
        long shared = (1 << PROBABILITY_BITS)
                - Arrays.stream(counts, base, base + TOKENS)
                        .filter(count -> count > 0)
                        .count();
        long before = 0;
        int start = 0;
        for (int symbol = base; symbol < base + TOKENS; symbol++) {
            if (counts[symbol] > 0) {
                long through = before + counts[symbol];
                counts[symbol] = (int) (1 + through * shared / total - before * shared / total);
                before = through;
                starts[symbol] = start;
                start += counts[symbol];
            }
        }
    }

    private void putBits(int bits, int width) {
        pendingBits |= (long) bits << pendingCount;
        pendingCount += width;
        if (pendingCount >= Integer.SIZE) {
            if (lowWords == lowBits.length) {
                lowBits = Arrays.copyOf(lowBits, 2 * lowWords);
            }
            lowBits[lowWords++] = (int) pendingBits;
            pendingBits >>>= Integer.SIZE;
            pendingCount -= Integer.SIZE;
        }
    }
}
