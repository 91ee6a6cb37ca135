package tidewell.web.identity;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tidewell.common.InputException;
import tidewell.web.identity.Issuers.Issuer;

/** One reading of an identity's folder. Each file counts by itself, so that a mistake in one holds up no other's guard. */
final class FolderReading {
    private record Own(X509Certificate certificate, PrivateKey key) {}

    private final Path folder;
    private final List<InputException> problems = new ArrayList<>();

    FolderReading(Path folder) {
        this.folder = folder;
    }

    Optional<InputException> problem() {
        return problems.stream().findFirst();
    }

    /** With no earlier files to fall back on, any mistake is thrown. */
    KeySet first(Distrust before) {
        Own own = own();
        var issuers = new Issuers(authorities());
        Distrust distrust = before.and(listed(issuers, issuers));
        if (!problems.isEmpty()) {
            throw problems.getFirst();
        }
        var table = IdentityTable.read(folder, own.certificate(), issuers.certificates());
        return keySet(new Trust(own.certificate(), issuers, clusterKeys(), table, distrust), own.key());
    }

    /** A file with a mistake leaves its last good content in use. */
    KeySet after(KeySet last, Distrust also) {
        Trust before = last.trust();
        Issuers named =
                attempt(this::authorities).map(before.issuers()::replacedBy).orElse(before.issuers());
        Optional<Own> found = attempt(this::own);
        Distrust distrust = before.distrust().and(also).and(listed(named, before.issuers()));
        X509Certificate wanted = found.map(Own::certificate).orElse(before.own());
        IdentityTable table = attempt(() -> IdentityTable.read(folder, wanted, named.certificates()))
                .or(() -> attempt(() -> IdentityTable.read(folder, wanted, named.certificates(), before.table())))
                .orElse(before.table());
        Set<String> clusterKeys = attempt(this::clusterKeys).orElse(before.clusterKeys());
        var whole = new Trust(before.own(), named, clusterKeys, table, distrust);
        Optional<Own> fit = found.flatMap(it -> attempt(() -> checkedSuccessor(it, whole)));
        if (named.of(wanted).isEmpty() && before.issuers().of(wanted).isPresent()) {
            problems.add(unusable(KeySet.AUTHORITIES + " lacks the authority of " + KeySet.CERTIFICATE));
        }
        Issuers issuers = problems.isEmpty() ? named : remaining(before, named);
        Own own = fit.filter(it -> issuers.of(it.certificate()).isPresent()).orElse(new Own(before.own(), last.key()));
        var trust = new Trust(own.certificate(), issuers, clusterKeys, table, distrust);
        return trust.equals(before)
                ? last
                : attempt(() -> keySet(trust, own.key()))
                        .orElseGet(() -> keySet(trust.ownedBy(before.own()), last.key()));
    }

    /** Beside a mistake an authority can go, but none can come: the wrong file may be the one that restrains it. */
    private static Issuers remaining(Trust before, Issuers named) {
        Issuers earlier = before.issuers();
        return earlier.replacedBy(earlier.all().stream()
                .filter(it -> named.all().stream().anyMatch(other -> other.key().equals(it.key()))
                        || earlier.of(before.own()).equals(Optional.of(it)))
                .map(Issuer::certificate)
                .toList());
    }

    /** The JDK shows any certificate that it is given, so a wrong one would cost every new connection. */
    private Own checkedSuccessor(Own next, Trust trust) {
        if (next.certificate().equals(trust.own())) {
            return next;
        }
        if (!trust.holds(next.certificate())) {
            throw new InputException(
                    "the new certificate in " + folder + " is revoked, expired or from another authority");
        }
        if (!holder(next.certificate()).equals(holder(trust.own()))) {
            throw new InputException("the new certificate in " + folder + " is that of " + holder(next.certificate())
                    + ", not of " + holder(trust.own()));
        }
        boolean isNode =
                Identity.of(trust.own()).filter(it -> it.role() == Role.NODE).isPresent();
        if (isNode && trust.issuers().of(trust.own()).isPresent() && !trust.sharesAClusterWith(next.certificate())) {
            throw new InputException("the new certificate in " + folder
                    + " is from another authority, and would part this node from its peers: put both authorities in "
                    + KeySet.CLUSTER_AUTHORITIES + " on every node");
        }
        return next;
    }

    private static String holder(X509Certificate certificate) {
        return Identity.of(certificate).map(Identity::toString).orElse("nobody");
    }

    private List<X509Certificate> authorities() {
        return Pem.certificates(folder.resolve(KeySet.AUTHORITIES));
    }

    private Set<String> clusterKeys() {
        Path file = folder.resolve(KeySet.CLUSTER_AUTHORITIES);
        return Files.exists(file)
                ? Pem.certificates(file).stream().map(Digest::ofKey).collect(Collectors.toSet())
                : Set.of();
    }

    private Own own() {
        X509Certificate certificate =
                Pem.certificates(folder.resolve(KeySet.CERTIFICATE)).getFirst();
        PrivateKey key = Pem.key(folder.resolve(KeySet.KEY), certificate);
        try {
            if (!belong(key, certificate)) {
                throw unusable(KeySet.KEY + " is not the key of " + KeySet.CERTIFICATE);
            }
        } catch (GeneralSecurityException problem) {
            throw unusable(problem.toString());
        }
        return new Own(certificate, key);
    }

    private static boolean belong(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
        String algorithm = key.getAlgorithm();
        var signature = Signature.getInstance(
                switch (algorithm) {
                    case "EC" -> "SHA256withECDSA";
                    case "RSA" -> "SHA256withRSA";
                    default -> algorithm;
                });
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        return signature.verify(signed);
    }

    /** Of each list that an authority has signed, whatever else is in the file. */
    private Distrust listed(Issuers named, Issuers earlier) {
        Path file = folder.resolve(KeySet.REVOCATIONS);
        if (!Files.exists(file)) {
            problems.add(new InputException(folder + " has lost its " + KeySet.REVOCATIONS
                    + ", without which revoked certificates would hold again: copy it from the authority"));
            return Distrust.NONE;
        }
        var said = new LinkedHashSet<String>();
        var lists = new Lists(said::add);
        for (X509CRL list : attempt(() -> Pem.revocations(file))
                .or(() -> attempt(() -> Pem.soundRevocations(file)))
                .orElse(List.of())) {
            Optional<Issuer> signer = named.of(list);
            signer.or(() -> earlier.of(list)).ifPresent(it -> lists.add(list, it.key()));
            if (signer.isEmpty()) {
                problems.add(named.all().stream()
                        .filter(it -> it.isNamed(list.getIssuerX500Principal()))
                        .flatMap(it -> it.flaw().stream())
                        .findFirst()
                        .map(flaw -> new InputException(file + " has a list that is of no use, since " + flaw
                                + ": take that authority and its list out, and ask for one with an RSA or NIST key"))
                        .orElseGet(() -> unusable(KeySet.REVOCATIONS + " is from another authority")));
            }
        }
        Distrust listed = lists.distrust();
        said.forEach(problem -> problems.add(new InputException(file + " " + problem)));
        return listed;
    }

    private KeySet keySet(Trust trust, PrivateKey key) {
        try {
            return KeySet.of(trust, key);
        } catch (GeneralSecurityException problem) {
            throw unusable(problem.toString());
        }
    }

    private InputException unusable(String cause) {
        return new InputException(folder + " is not a usable identity (" + cause
                + "): copy all its files again from the folder that `tidewell pki` made");
    }

    private <T> Optional<T> attempt(Supplier<T> step) {
        try {
            return Optional.of(step.get());
        } catch (InputException problem) {
            problems.add(problem);
            return Optional.empty();
        }
    }
}
