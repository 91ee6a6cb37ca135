package tidewell.web.identity;

import java.math.BigInteger;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A revoked certificate. Each authority counts its own serial numbers, so a number alone does not name one.
 *
 * @param issuer the SHA-256 of the issuer's public key in hexadecimal, or {@link #ANY_ISSUER}
 */
public record Revocation(String issuer, BigInteger serial) {
    /** For a number that came without its issuer. To guess one might revive the certificate that was meant. */
    public static final String ANY_ISSUER = "any";

    private static final int RADIX = 16;

    /** RFC 5280 forbids negative numbers and those of over 20 bytes, but some authorities issue them. */
    private static final Pattern TEXT = Pattern.compile("(?:([0-9a-f]{64}|any):)?(-?[0-9a-fA-F]+)");

    /** Reads {@code ISSUER:SERIAL}, or a serial number alone. */
    public static Optional<Revocation> parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            return Optional.empty();
        }
        String issuer = parts.group(1) == null ? ANY_ISSUER : parts.group(1).intern();
        return Optional.of(new Revocation(issuer, new BigInteger(parts.group(2), RADIX)));
    }

    String serialText() {
        return serial.toString(RADIX);
    }

    @Override
    public String toString() {
        return issuer + ":" + serialText();
    }
}
