package tidewell.web.identity;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Of the certificates that each operator and maker has in use, on any of its hosts, the one that ends first. */
final class Expiries {
    /** An open connection is identified each minute, so a certificate that goes unseen for this long has none. */
    static final Duration IN_USE = Duration.ofMinutes(2);

    private record Shown(X509Certificate certificate, long nanos) {
        Instant end() {
            return certificate.getNotAfter().toInstant();
        }
    }

    private final Map<String, Shown> firstToEnd = new ConcurrentHashMap<>();

    void note(Identity who, X509Certificate certificate, long nowNanos) {
        if (who.role() == Role.OPERATOR || who.role() == Role.MAKER) {
            firstToEnd.merge(
                    who.toString(),
                    new Shown(certificate, nowNanos),
                    (kept, next) -> kept.end().isBefore(next.end()) && nowNanos - kept.nanos() < IN_USE.toNanos()
                            ? kept
                            : next);
        }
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
}
