package tidewell.modbus.profile;

import java.util.Arrays;
import java.util.stream.IntStream;
import tidewell.modbus.driver.RegisterType;

/**
 * One value in a maker's map.
 *
 * @param address as it is sent, counting from 0
 * @param scale what one count stands for
 * @param exponentAddress of a power of ten that scales it too, or {@link #NO_EXPONENT}
 * @param flash each write wears the inverter's flash
 */
record Register(
        String name,
        Table table,
        int address,
        RegisterType type,
        boolean lowWordFirst,
        double scale,
        int exponentAddress,
        boolean flash) {
    static final int NO_EXPONENT = -1;

    private static final int MAX_EXPONENT = 10;

    /** Makers mark what they do not know by the largest number of either sign, and no true value comes near it. */
    private static final double ABSENT_COUNTS = Integer.MAX_VALUE;

    enum Table {
        HOLDING,
        INPUT
    }

    /** With its exponent, which must be read in the same request to be of the same moment. */
    int first() {
        return exponentAddress == NO_EXPONENT ? address : Math.min(address, exponentAddress);
    }

    int end() {
        return Math.max(address + type.registers, exponentAddress + 1);
    }

    /** @param words from {@link #first} to {@link #end} */
    double decode(int[] words) {
        int at = address - first();
        double counts = type.decode(inOrder(Arrays.copyOfRange(words, at, at + type.registers)), 0);
        int exponent = exponentAddress == NO_EXPONENT ? 0 : (short) words[exponentAddress - first()];
        return Math.abs(counts) < ABSENT_COUNTS && Math.abs(exponent) <= MAX_EXPONENT
                ? counts * scale * Math.pow(10, exponent)
                : Double.NaN;
    }

    int[] encode(double value) {
        return inOrder(type.encode(Math.round(value / scale)));
    }

    /** Whether it can take just this value. */
    boolean holds(double value) {
        return Math.abs(decode(encode(value)) - value) <= 1e-9 * Math.abs(value);
    }

    private int[] inOrder(int[] words) {
        return IntStream.range(0, words.length)
                .map(word -> words[lowWordFirst ? words.length - 1 - word : word])
                .toArray();
    }
}
