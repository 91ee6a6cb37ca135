package tidewell.desk.record.pay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.Comparator;
import java.util.Locale;
import java.util.regex.Pattern;
import tidewell.settlement.segment.Hash;

/** An owner, as one pool pays them. */
public record Payee(String owner, String pool) {
    public static final Comparator<Payee> ORDER =
            Comparator.comparing(Payee::owner).thenComparing(Payee::pool);

    /** With month and run, an id then fits the 35 characters of a bank transfer's reference. */
    private static final int ID_DIGITS = 20;

    private static final Pattern ACCENTS = Pattern.compile("\\p{M}");
    private static final Pattern UNSAFE = Pattern.compile("[^a-z0-9]+");

    /** Of this payee's row in a run. */
    public String id(MonthPay.Basis basis) {
        return basis.month() + "-" + basis.run() + "-" + digest(basis.currency() + "\n" + pool + "\n" + owner);
    }

    /** The name of the owner's page. No two owners share one, even where letter case does not count. */
    public static String pageOf(String owner) {
        String plain = ACCENTS.matcher(Normalizer.normalize(owner, Normalizer.Form.NFD))
                .replaceAll("");
        return UNSAFE.matcher(plain.toLowerCase(Locale.ROOT) + "-")
                        .replaceAll("-")
                        .replaceFirst("^-", "") + digest(owner) + ".html";
    }

    private static String digest(String text) {
        return Hash.of(text.getBytes(UTF_8)).toString().substring(0, ID_DIGITS);
    }
}
