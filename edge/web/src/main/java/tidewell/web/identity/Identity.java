package tidewell.web.identity;

import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;

/**
 * Who a client is. A certificate's subject carries it as {@code CN=name, OU=pool..., O=role}.
 *
 * @param pools the pools of an operator, and empty for every other role
 */
public record Identity(Role role, String name, Set<String> pools) {
    public static final Identity LOCAL = new Identity(Role.LOCAL, "local", Set.of());

    private static final int MAX_OPERATORS = 256;

    /** An operator's subject may name a thousand pools, and each of its hundreds of connections shows it. The key is its
     * bytes, since principals are equal whatever their case. */
    private static final Map<ByteBuffer, Identity> OPERATORS = new ConcurrentHashMap<>();

    public Identity {
        pools = Set.copyOf(pools);
    }

    public static Identity node(int id) {
        return new Identity(Role.NODE, Integer.toString(id), Set.of());
    }

    /** Empty if the subject is not one that {@link #subject} could have made. */
    public static Optional<Identity> of(X509Certificate certificate) {
        X500Principal subject = certificate.getSubjectX500Principal();
        ByteBuffer key = ByteBuffer.wrap(subject.getEncoded());
        Identity known = OPERATORS.get(key);
        if (known != null) {
            return Optional.of(known);
        }
        Optional<Identity> read = read(subject);
        read.filter(it -> it.role == Role.OPERATOR).ifPresent(operator -> {
            if (OPERATORS.size() >= MAX_OPERATORS) {
                OPERATORS.clear();
            }
            OPERATORS.put(key, operator);
        });
        return read;
    }

    private static Optional<Identity> read(X500Principal subject) {
        List<Rdn> parts;
        try {
            parts = new LdapName(subject.getName()).getRdns();
        } catch (InvalidNameException unreadable) {
            return Optional.empty();
        }
        List<String> names = values(parts, "CN");
        List<String> roles = values(parts, "O");
        return Arrays.stream(Role.values())
                .filter(role -> role != Role.LOCAL && names.size() == 1 && roles.equals(List.of(role.word())))
                .findAny()
                .map(role -> new Identity(role, names.getFirst(), Set.copyOf(values(parts, "OU"))));
    }

    private static List<String> values(List<Rdn> parts, String type) {
        return parts.stream()
                .filter(part -> part.getType().equals(type))
                .map(part -> part.getValue().toString())
                .toList();
    }

    public X500Principal subject() {
        var parts = new ArrayList<String>();
        parts.add("CN=" + Rdn.escapeValue(name));
        pools.stream().sorted().forEach(pool -> parts.add("OU=" + Rdn.escapeValue(pool)));
        parts.add("O=" + role.word());
        return new X500Principal(String.join(",", parts));
    }

    /** As {@code maker-acme}, or just {@code admin} where the name is that of the role. */
    public String folderName() {
        return name.equals(role.word())
                ? name
                : role.word() + "-"
                        + URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20");
    }

    /** Whether an answer that it has the right to may cover every pool. See {@code Access}. */
    public boolean readsAllPools() {
        return role != Role.OPERATOR && !role.links();
    }

    public boolean mayRead(String pool) {
        return readsAllPools() || mayOperate(pool);
    }

    public boolean mayOperate(String pool) {
        return role == Role.LOCAL || (role == Role.OPERATOR && pools.contains(pool));
    }

    public boolean speaksFor(String unit, String maker) {
        return role == Role.LOCAL
                || (role == Role.MAKER && name.equals(maker))
                || (role == Role.UNIT && name.equals(unit));
    }

    @Override
    public String toString() {
        return role == Role.LOCAL ? "a local client" : role.word() + " " + name;
    }
}
