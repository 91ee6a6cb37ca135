package tidewell.web.identity;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.security.auth.x500.X500Principal;
import tidewell.common.Headings;
import tidewell.common.Names;
import tidewell.common.Table;
import tidewell.common.TextFiles;

/**
 * Gives roles to the certificates of other authorities.
 *
 * @param byIssuer by subject. A row for any subject has a key of its own, and its name may end in a star
 */
record IdentityTable(Map<String, Map<String, Identity>> byIssuer) {
    static final String FILE = "identities.csv";
    static final IdentityTable NONE = new IdentityTable(Map.of());
    private static final String ANY = "*";
    private static final List<String> COLUMNS = List.of("issuer", "subject", "role", "name", "pools");

    /** The parts of a name that OpenSSL prints by a keyword which the JDK lacks. */
    private static final Map<String, String> KEYWORDS = Map.ofEntries(
            Map.entry("SN", "2.5.4.4"),
            Map.entry("TITLE", "2.5.4.12"),
            Map.entry("DESCRIPTION", "2.5.4.13"),
            Map.entry("BUSINESSCATEGORY", "2.5.4.15"),
            Map.entry("POSTALCODE", "2.5.4.17"),
            Map.entry("POSTALADDRESS", "2.5.4.16"),
            Map.entry("POSTOFFICEBOX", "2.5.4.18"),
            Map.entry("PHYSICALDELIVERYOFFICENAME", "2.5.4.19"),
            Map.entry("TELEPHONENUMBER", "2.5.4.20"),
            Map.entry("GENERATIONQUALIFIER", "2.5.4.44"),
            Map.entry("X500UNIQUEIDENTIFIER", "2.5.4.45"),
            Map.entry("HOUSEIDENTIFIER", "2.5.4.51"),
            Map.entry("DMDNAME", "2.5.4.54"),
            Map.entry("ROLE", "2.5.4.72"),
            Map.entry("MAIL", "0.9.2342.19200300.100.1.3"),
            Map.entry("UNSTRUCTUREDNAME", "1.2.840.113549.1.9.2"),
            Map.entry("UNSTRUCTUREDADDRESS", "1.2.840.113549.1.9.8"),
            Map.entry("NAME", "2.5.4.41"),
            Map.entry("GN", "2.5.4.42"),
            Map.entry("PSEUDONYM", "2.5.4.65"),
            Map.entry("ORGANIZATIONIDENTIFIER", "2.5.4.97"),
            Map.entry("JURISDICTIONL", "1.3.6.1.4.1.311.60.2.1.1"),
            Map.entry("JURISDICTIONST", "1.3.6.1.4.1.311.60.2.1.2"),
            Map.entry("JURISDICTIONC", "1.3.6.1.4.1.311.60.2.1.3"));

    private static final Map<String, String> KEYWORDS_BY_OID =
            KEYWORDS.entrySet().stream().collect(Collectors.toUnmodifiableMap(Map.Entry::getValue, Map.Entry::getKey));

    private static final Pattern OID = Pattern.compile("[0-9.]+(?==#)");

    /** A node is trusted fully, so only the cluster's own authority makes one. */
    private enum Given {
        OPERATOR,
        VIEWER,
        ADMIN,
        METRICS,
        ONCALL,
        DESK,
        FINANCE,
        BACKUP,
        MAKER,
        UNIT
    }

    static IdentityTable read(Path folder, X509Certificate own, List<X509Certificate> authorities) {
        return read(folder, own, authorities, NONE);
    }

    /** It may also name the earlier table's authorities, since the mistake may be that of {@code ca.pem}. */
    static IdentityTable read(
            Path folder, X509Certificate own, List<X509Certificate> authorities, IdentityTable earlier) {
        var table = new IdentityTable(new HashMap<>());
        if (Files.exists(folder.resolve(FILE))) {
            Table.read(folder.resolve(FILE), COLUMNS.subList(0, 4), row -> table.add(row, own, authorities, earlier));
        }
        return table;
    }

    private void add(Table row, X509Certificate own, List<X509Certificate> authorities, IdentityTable earlier) {
        Headings.refuseUnread(row, COLUMNS, List.of(), _ -> "Or begin its heading with note_.");
        String issuer = principal(row, "issuer");
        if (issuer.equals(asText(own.getIssuerX500Principal()))) {
            throw row.error("issuer", "this is the cluster's own authority. Use `tidewell pki issue`.");
        }
        List<String> trusted = authorities.stream()
                .map(X509Certificate::getSubjectX500Principal)
                .map(IdentityTable::asText)
                .toList();
        if (!trusted.contains(issuer) && !earlier.byIssuer.containsKey(issuer)) {
            throw row.error(
                    "issuer",
                    "this authority is not in " + KeySet.AUTHORITIES + ", which has " + trusted + ". Add it there.");
        }
        boolean anySubject = row.text("subject").equals(ANY);
        Identity identity = identity(row, anySubject);
        if (byIssuer.computeIfAbsent(issuer, _ -> new HashMap<>())
                        .put(anySubject ? ANY + identity : principal(row, "subject"), identity)
                != null) {
            throw row.error("subject", "an earlier row has it too. Give each one row.");
        }
    }

    private static Identity identity(Table row, boolean anySubject) {
        Role role = Role.valueOf(row.choice("role", Given.class).name());
        if (anySubject && !role.links()) {
            throw row.error("subject", "only a unit or a maker may have any subject. Name the certificate.");
        } else if (row.has("pools") != (role == Role.OPERATOR)) {
            throw row.error("pools", "an operator needs its pools, and no other role has any.");
        }
        List<String> pools = row.has("pools") ? List.of(row.text("pools").split("[ ,;]+", -1)) : List.of();
        pools.stream()
                .flatMap(pool -> Names.poolProblem(pool).stream())
                .findFirst()
                .ifPresent(problem -> {
                    throw row.error("pools", problem);
                });
        return new Identity(role, anySubject ? row.text("name") : row.name("name"), Set.copyOf(pools));
    }

    private static String principal(Table row, String column) {
        String name = row.text(column);
        try {
            return asText(new X500Principal(name, KEYWORDS));
        } catch (IllegalArgumentException _) {
            throw row.error(
                    column,
                    TextFiles.quote(name) + " is no name of a certificate. Write it like CN=scada,O=Grid,C=DE,"
                            + " or as `openssl x509 -nameopt RFC2253,oid` prints it.");
        }
    }

    /**
     * A table cannot say how a certificate encodes its strings, so names are compared by their decoded values, as RFC 5280
     * has it: whatever their case and spacing. The JDK decodes only those parts for which it is given a keyword.
     */
    private static String asText(X500Principal name) {
        var keywords = new HashMap<>(KEYWORDS_BY_OID);
        OID.matcher(name.getName())
                .results()
                .forEach(oid ->
                        keywords.putIfAbsent(oid.group(), "OID" + oid.group().replace('.', 'x')));
        try {
            // The parts of one step are in the order of their encodings, and an Rdn sorts them by keyword.
            var sorted = new LdapName(new LdapName(name.getName(X500Principal.RFC2253, keywords)).getRdns());
            return Normalizer.normalize(sorted.toString(), Normalizer.Form.NFKC)
                    .replaceAll(" +", " ")
                    .toLowerCase(Locale.ROOT);
        } catch (InvalidNameException unreadable) {
            return name.getName(X500Principal.CANONICAL);
        }
    }

    List<Identity> identities() {
        return byIssuer.values().stream()
                .flatMap(rows -> rows.values().stream())
                .toList();
    }

    boolean names(X509Certificate authority) {
        return !rowsOf(authority.getSubjectX500Principal()).isEmpty();
    }

    /** Whether this authority has a row for a unit or a maker. */
    boolean mayLink(X509Certificate authority) {
        return rowsOf(authority.getSubjectX500Principal()).values().stream()
                .anyMatch(it -> it.role().links());
    }

    /** Of a certificate that the authority which it names has signed. */
    Optional<Identity> identify(X509Certificate certificate) {
        Map<String, Identity> rows = rowsOf(certificate.getIssuerX500Principal());
        return Optional.ofNullable(rows.get(asText(certificate.getSubjectX500Principal())))
                .or(() -> Identity.of(certificate).filter(who -> allows(rows, who)));
    }

    private static boolean allows(Map<String, Identity> rows, Identity who) {
        String whole = ANY + who;
        return rows.containsKey(whole)
                || IntStream.rangeClosed(whole.length() - who.name().length(), whole.length())
                        .anyMatch(end -> rows.containsKey(whole.substring(0, end) + ANY));
    }

    private Map<String, Identity> rowsOf(X500Principal issuer) {
        return byIssuer.getOrDefault(asText(issuer), Map.of());
    }
}
