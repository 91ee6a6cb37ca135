package tidewell.web.identity;

import java.math.BigInteger;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tidewell.web.identity.Holds.Series;

/**
 * What earlier files have ruled out, and lost or older files must not allow again.
 *
 * @param revoked for good
 * @param confined the keys of the authorities that {@code identities.csv} has named since they came into {@code ca.pem}
 * @param holds of the newest issue that was seen of each list, also if that holds nothing
 */
public record Distrust(Set<Revocation> revoked, Set<String> confined, Map<Series, Holds> holds) {
    public static final Distrust NONE = of(Set.of());

    private static final String CONFINED = "confined ";
    private static final int RADIX = 16;

    /** An issue's issuer, part, number and time, and perhaps a serial number that it holds. */
    private static final Pattern ISSUE =
            Pattern.compile("list (\\w+) (\\w+) (-?\\d+) (-?\\d+)(?: holds (-?[0-9a-f]+))?");

    public Distrust {
        // Set.copyOf probes linearly, which takes quadratic time for the runs of numbers that authorities count up.
        revoked = Collections.unmodifiableSet(new HashSet<>(revoked));
        confined = Set.copyOf(confined);
        holds = Map.copyOf(holds);
    }

    public static Distrust of(Set<Revocation> revoked) {
        return new Distrust(revoked, Set.of(), Map.of());
    }

    public static Distrust confining(Set<String> keys) {
        return new Distrust(Set.of(), keys, Map.of());
    }

    /** Reads any of the {@link #lines} of one, and passes over other text. */
    public static Distrust parse(Collection<String> lines) {
        var revoked = new HashSet<Revocation>();
        var confined = new HashSet<String>();
        var issues = new HashMap<Map.Entry<Series, Holds>, Set<BigInteger>>();
        for (String line : lines) {
            Matcher issue = ISSUE.matcher(line);
            if (issue.matches()) {
                var bare = new Holds(new BigInteger(issue.group(3)), Long.parseLong(issue.group(4)), Set.of());
                Set<BigInteger> held = issues.computeIfAbsent(
                        Map.entry(new Series(issue.group(1), issue.group(2)), bare), _ -> new HashSet<>());
                if (issue.group(5) != null) {
                    held.add(new BigInteger(issue.group(5), RADIX));
                }
            } else if (line.startsWith(CONFINED)) {
                confined.add(line.substring(CONFINED.length()));
            } else {
                Revocation.parse(line).ifPresent(revoked::add);
            }
        }
        var holds = new HashMap<Series, Holds>();
        issues.forEach((issue, held) -> holds.merge(
                issue.getKey(),
                new Holds(issue.getValue().number(), issue.getValue().issuedSeconds(), held),
                Holds::and));
        return new Distrust(revoked, confined, holds);
    }

    /** One short line for each fact. */
    public Stream<String> lines() {
        return Stream.concat(certificateLines(), confined.stream().map(key -> CONFINED + key));
    }

    /** Those lines that do not depend on the holder's own {@code ca.pem}. */
    public Stream<String> certificateLines() {
        return Stream.concat(
                revoked.stream().map(Revocation::toString),
                holds.entrySet().stream().flatMap(it -> linesOf(it.getKey(), it.getValue())));
    }

    private static Stream<String> linesOf(Series series, Holds newest) {
        String issue =
                "list " + series.issuer() + " " + series.part() + " " + newest.number() + " " + newest.issuedSeconds();
        return Stream.concat(
                Stream.of(issue), newest.serials().stream().map(serial -> issue + " holds " + serial.toString(RADIX)));
    }

    Distrust and(Distrust more) {
        if (coversCertificatesOf(more) && confined.containsAll(more.confined)) {
            return this;
        }
        var newest = new HashMap<>(holds);
        more.holds.forEach((series, theirs) -> newest.merge(series, theirs, Holds::and));
        return new Distrust(union(revoked, more.revoked), union(confined, more.confined), newest);
    }

    boolean coversCertificatesOf(Distrust other) {
        return revoked.containsAll(other.revoked)
                && other.holds.entrySet().stream().allMatch(theirs -> {
                    Holds own = holds.get(theirs.getKey());
                    return own != null && own.covers(theirs.getValue());
                });
    }

    static <T> Set<T> union(Set<T> some, Set<T> others) {
        var all = new HashSet<>(some);
        all.addAll(others);
        return all;
    }

    boolean revokes(String issuer, BigInteger serial) {
        return isListedBy(issuer, serial) || revoked.contains(new Revocation(Revocation.ANY_ISSUER, serial));
    }

    boolean isListedBy(String issuer, BigInteger serial) {
        return revoked.contains(new Revocation(issuer, serial))
                || holds.entrySet().stream()
                        .anyMatch(it -> it.getKey().issuer().equals(issuer)
                                && it.getValue().serials().contains(serial));
    }
}
