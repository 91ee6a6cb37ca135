package tidewell.web.identity;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tidewell.common.Durable;
import tidewell.common.FolderLock;
import tidewell.common.InputException;
import tidewell.common.TextFiles;

/**
 * A cluster's certificate authority. Its folder holds {@code authority/}, which is secret, and beside it a folder for
 * each identity, to be handed to its owner.
 */
public final class Authority {
    public static final Duration DEFAULT_LIFE = Duration.ofDays(730);

    private static final String OWN_FOLDER = "authority";
    /** Every certificate ever made, oldest first, so that one can be revoked after its folder is gone. */
    private static final String REGISTER = "issued.pem";

    private interface Step<T> {
        T take() throws GeneralSecurityException, IOException;
    }

    private final Path root;
    private final Path own;
    private final Signer signer;
    private final Issuers issuers;

    private Authority(Path root, Signer signer) {
        this.root = root;
        this.own = root.resolve(OWN_FOLDER);
        this.signer = signer;
        this.issuers = new Issuers(List.of(signer.certificate()));
    }

    public static Authority create(Path root) {
        if (Files.exists(root.resolve(OWN_FOLDER))) {
            throw new InputException(root + " already holds an authority: add to it with `tidewell pki issue`");
        }
        return writing(root, () -> {
            var authority = new Authority(root, Signer.create());
            Durable.createPrivateFolder(authority.own);
            Pem.write(
                    authority.own.resolve(KeySet.KEY),
                    Pem.text("PRIVATE KEY", authority.signer.key().getEncoded()));
            Pem.write(authority.own.resolve(KeySet.AUTHORITIES), text(authority.signer.certificate()));
            authority.publish(Set.of());
            return authority;
        });
    }

    public static Authority open(Path root) {
        Path own = root.resolve(OWN_FOLDER);
        X509Certificate certificate =
                Pem.certificates(own.resolve(KeySet.AUTHORITIES)).getFirst();
        return new Authority(root, new Signer(certificate, Pem.key(own.resolve(KeySet.KEY), certificate)));
    }

    public Path folder(Identity identity) {
        return root.resolve(identity.folderName());
    }

    public Path issue(Identity identity, List<String> hosts) {
        return issue(identity, hosts, DEFAULT_LIFE);
    }

    /**
     * Writes the identity's folder with a new key. An earlier certificate holds until it is revoked.
     *
     * @param hosts for a node, the names and addresses by which clients reach it
     */
    public Path issue(Identity identity, List<String> hosts, Duration life) {
        return writing(root, () -> {
            KeyPair keys = Signer.newKeys();
            String certificate = text(signer.certify(identity, keys.getPublic(), hosts, life));
            Durable.append(own.resolve(REGISTER), certificate.getBytes(StandardCharsets.US_ASCII));
            Path folder = Durable.createFolder(folder(identity));
            Pem.write(
                    folder.resolve(KeySet.KEY),
                    Pem.text("PRIVATE KEY", keys.getPrivate().getEncoded()));
            Pem.write(folder.resolve(KeySet.CERTIFICATE), certificate);
            for (String shared : List.of(KeySet.AUTHORITIES, KeySet.REVOCATIONS)) {
                Pem.write(folder.resolve(shared), Files.readString(own.resolve(shared)));
            }
            return folder;
        });
    }

    /** An identity that exists only in memory, for simulated units. It is not registered, so it cannot be revoked. */
    public Credentials credentials(Identity identity) {
        return writing(root, () -> {
            KeyPair keys = Signer.newKeys();
            X509Certificate certificate = signer.certify(identity, keys.getPublic(), List.of(), DEFAULT_LIFE);
            var set = KeySet.of(new Trust(certificate, issuers), keys.getPrivate());
            return new Credentials(set, null, List.of());
        });
    }

    /**
     * Revokes the certificates of this role and name, and puts the new list in every folder but the units', which are too many.
     *
     * @return how many were revoked that were not before
     */
    public int revoke(Role role, String name, boolean keepNewest) {
        List<BigInteger> serials = Pem.wholeCertificates(own.resolve(REGISTER)).stream()
                .filter(issued -> Identity.of(issued)
                        .filter(identity ->
                                identity.role() == role && identity.name().equals(name))
                        .isPresent())
                .map(X509Certificate::getSerialNumber)
                .toList();
        if (serials.isEmpty()) {
            throw new InputException(root + " has issued nothing to " + role.word() + " " + TextFiles.quote(name)
                    + ": check the role and the name");
        }
        return writing(root, () -> {
            // Two at once would each write a list without the other's revocation.
            try (var _ = FolderLock.take(own)
                    .orElseThrow(() -> new InputException("another `tidewell pki revoke` is at work in " + root
                            + ", so nothing was revoked: run it again"))) {
                var revoked = new HashSet<BigInteger>();
                Lists.entries(Pem.revocations(own.resolve(KeySet.REVOCATIONS)).getFirst())
                        .forEach(entry -> revoked.add(entry.getSerialNumber()));
                int before = revoked.size();
                revoked.addAll(serials.subList(0, serials.size() - (keepNewest ? 1 : 0)));
                publish(revoked);
                return revoked.size() - before;
            }
        });
    }

    private void publish(Set<BigInteger> revoked) throws GeneralSecurityException, IOException {
        String list = Pem.text("X509 CRL", signer.revocationList(revoked));
        Pem.write(own.resolve(KeySet.REVOCATIONS), list);
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(root, Authority::takesNewLists)) {
            for (Path folder : folders) {
                Pem.write(folder.resolve(KeySet.REVOCATIONS), list);
            }
        }
    }

    private static boolean takesNewLists(Path folder) {
        return !folder.getFileName().toString().startsWith(Role.UNIT.word() + "-")
                && Files.exists(folder.resolve(KeySet.CERTIFICATE));
    }

    private static String text(X509Certificate certificate) throws GeneralSecurityException {
        return Pem.text("CERTIFICATE", certificate.getEncoded());
    }

    private static <T> T writing(Path root, Step<T> step) {
        try {
            return step.take();
        } catch (IOException problem) {
            throw TextFiles.unwritable(root, problem);
        } catch (GeneralSecurityException problem) {
            throw new IllegalStateException("this Java cannot make P-256 certificates", problem);
        }
    }
}
