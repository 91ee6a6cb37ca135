package tidewell.web.identity;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Of the certificates that each operator, maker and unit has in use, on any of its hosts, the one that ends first. */
public final class Expiries {
    /** How long before its end a certificate is warned of. */
    public static final Duration NOTICE = Duration.ofDays(30);

    /** An open connection is identified each minute, so a certificate that goes unseen for this long has none. */
    static final Duration IN_USE = Duration.ofMinutes(2);

    /** The linked units whose certificates end within {@link #NOTICE}. */
    public record Units(int count, String first, Instant firstEnd) {}

    private record Shown(X509Certificate certificate, long nanos) {
        Instant end() {
            return certificate.getNotAfter().toInstant();
        }
    }

    private record Ending(Instant end, long nanos) {}

    private final Map<String, Shown> firstToEnd = new ConcurrentHashMap<>();

    /** Units are too many to keep their certificates, or to check each at every status. */
    private final Map<String, Ending> endingUnits = new ConcurrentHashMap<>();

    Expiries() {}

    public static boolean isSoon(Instant end) {
        return end.isBefore(Instant.now().plus(NOTICE));
    }

    void note(Identity who, X509Certificate certificate, long nowNanos) {
        var shown = new Shown(certificate, nowNanos);
        if (who.role() == Role.OPERATOR || who.role() == Role.MAKER) {
            firstToEnd.merge(
                    who.toString(),
                    shown,
                    (kept, next) -> kept.end().isBefore(next.end()) && isInUse(kept.nanos(), nowNanos) ? kept : next);
        } else if (who.role() == Role.UNIT && isSoon(shown.end())) {
            endingUnits.put(who.name(), new Ending(shown.end(), nowNanos));
        }
    }

    private static boolean isInUse(long shownNanos, long nowNanos) {
        return nowNanos - shownNanos < IN_USE.toNanos();
    }

    SortedMap<String, Instant> under(Trust trust) {
        firstToEnd
                .entrySet()
                .removeIf(it -> !trust.identify(it.getValue().certificate())
                        .map(Identity::toString)
                        .equals(Optional.of(it.getKey())));
        var ends = new TreeMap<String, Instant>();
        firstToEnd.forEach((who, shown) -> ends.put(who, shown.end()));
        return ends;
    }

    Optional<Units> units(long nowNanos) {
        endingUnits.values().removeIf(it -> !isInUse(it.nanos(), nowNanos));
        return endingUnits.entrySet().stream()
                .min(Map.Entry.comparingByValue(Comparator.comparing(Ending::end)))
                .map(first -> new Units(
                        endingUnits.size(), first.getKey(), first.getValue().end()));
    }
}
