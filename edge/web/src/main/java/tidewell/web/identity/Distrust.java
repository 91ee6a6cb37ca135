package tidewell.web.identity;

import java.math.BigInteger;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/**
 * What earlier files have ruled out, and lost or older files must not allow again.
 *
 * @param confined the keys of the authorities that {@code identities.csv} has named since they came into {@code ca.pem}
 */
public record Distrust(Set<Revocation> revoked, Set<String> confined) {
    public static final Distrust NONE = new Distrust(Set.of(), Set.of());

    public Distrust {
        // Set.copyOf probes linearly, which takes quadratic time for the runs of numbers that authorities count up.
        revoked = Collections.unmodifiableSet(new HashSet<>(revoked));
        confined = Set.copyOf(confined);
    }

    public static Distrust of(Set<Revocation> revoked) {
        return new Distrust(revoked, Set.of());
    }

    Distrust and(Distrust more) {
        return covers(more) ? this : new Distrust(union(revoked, more.revoked), union(confined, more.confined));
    }

    private boolean covers(Distrust other) {
        return revoked.containsAll(other.revoked) && confined.containsAll(other.confined);
    }

    private static <T> Set<T> union(Set<T> some, Set<T> others) {
        var all = new HashSet<>(some);
        all.addAll(others);
        return all;
    }

    boolean revokes(String issuer, BigInteger serial) {
        return revoked.contains(new Revocation(issuer, serial))
                || revoked.contains(new Revocation(Revocation.ANY_ISSUER, serial));
    }
}
