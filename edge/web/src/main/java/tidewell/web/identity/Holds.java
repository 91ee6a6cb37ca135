package tidewell.web.identity;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.Set;

/**
 * The certificates that one issue of an authority's list suspends ({@code certificateHold}). A later issue replaces them.
 *
 * @param number the list's own, or 0 if it has none
 */
public record Holds(BigInteger number, long issuedSeconds, Set<BigInteger> serials) {
    /**
     * The issues that follow each other. An authority may part its certificates over several lists.
     *
     * @param issuer as in a {@link Revocation}
     * @param part a digest of the list's issuing distribution point, or {@link #WHOLE}
     */
    public record Series(String issuer, String part) {
        static final String WHOLE = "all";
    }

    static final Comparator<Holds> OLDEST_FIRST =
            Comparator.comparing(Holds::number).thenComparingLong(Holds::issuedSeconds);

    /** The later one, or what either holds if nothing tells which that is. */
    Holds and(Holds other) {
        int order = OLDEST_FIRST.compare(this, other);
        if (order != 0) {
            return order > 0 ? this : other;
        }
        return covers(other) ? this : new Holds(number, issuedSeconds, Distrust.union(serials, other.serials));
    }

    boolean covers(Holds other) {
        int order = OLDEST_FIRST.compare(this, other);
        return order > 0 || (order == 0 && serials.containsAll(other.serials));
    }
}
