package tidewell.web.identity;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;

/**
 * Revocations as nodes and commands send them to each other.
 *
 * @param issuers that of each serial number in turn. Without them, the numbers count for any issuer
 */
public record Serials(List<String> serials, @Nullable List<String> issuers) {
    public static Serials of(Collection<Revocation> revoked) {
        List<Revocation> sorted = revoked.stream()
                .sorted(Comparator.comparing(Revocation::serial).thenComparing(Revocation::issuer))
                .toList();
        return new Serials(
                sorted.stream().map(Revocation::serialText).toList(),
                sorted.stream().map(Revocation::issuer).toList());
    }

    public Set<Revocation> revocations() {
        if (serials == null || (issuers != null && issuers.size() != serials.size())) {
            throw malformed();
        }
        return IntStream.range(0, serials.size())
                .mapToObj(i -> (issuers == null ? Revocation.ANY_ISSUER : issuers.get(i)) + ":" + serials.get(i))
                .map(text -> Revocation.parse(text).orElseThrow(Serials::malformed))
                .collect(Collectors.toSet());
    }

    private static InputException malformed() {
        return new InputException("serials must be a list of serial numbers in hexadecimal,"
                + " and issuers must give for each the SHA-256 of its authority's key, or any");
    }
}
