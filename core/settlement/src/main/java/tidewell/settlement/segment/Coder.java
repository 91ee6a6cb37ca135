package tidewell.settlement.segment;

/**
 * Writes or reads numbers, each with the statistics of its context. A model calls the same methods in the same order
 * for both, so the two directions cannot drift apart.
 *
 * <p>A number is split into a token, which is its rough size, and the bits below that. Tokens are coded with rANS
 * (Duda's range variant of asymmetric numeral systems) by tables made for the block. The low bits are stored as they
 * are.
 */
sealed interface Coder permits Encoder, Decoder {
    int CONTEXTS = 128;
    /** Numbers below this are tokens of their own. Above it there are two tokens for each doubling. */
    int SMALL = 8;

    int TOKENS = 66;
    int PROBABILITY_BITS = 10;
    int WORD_BITS = 16;
    /** The state stays from here up to {@code WORD_BITS} more bits. */
    int STATE_FLOOR = 1 << 15;

    /** Gives the value when writing, and ignores it when reading. It is taken as unsigned. */
    int code(int context, int value);

    /** Codes a value as its difference from a prediction. Overflow wraps, and so loses nothing. */
    default int code(int context, int value, int prediction) {
        int difference = value - prediction;
        int folded = code(context, difference << 1 ^ difference >> 31);
        return prediction + (folded >>> 1 ^ -(folded & 1));
    }
}
