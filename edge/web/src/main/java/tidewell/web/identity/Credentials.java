package tidewell.web.identity;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tidewell.input.InputException;

/**
 * One identity's folder: its {@code cert.pem} and {@code key.pem}, the {@code ca.pem} that it trusts, and the
 * {@code crl.pem} of revoked certificates. The files can be replaced while it is in use.
 */
public final class Credentials {
    /** A maker's cloud offers this ALPN name, so that its handshake need not wait for those of single units. */
    public static final String CLOUD_PROTOCOL = "tidewell-cloud";

    private final @Nullable Path folder;
    private final SSLContext context;
    private final Map<String, X509Certificate> lastShown = new ConcurrentHashMap<>();
    private volatile KeySet keys;
    private volatile @Nullable String problem;
    private volatile @Nullable LinkTls links;
    private List<String> versions;

    Credentials(KeySet first, @Nullable Path folder, List<String> versions) {
        this.folder = folder;
        this.keys = first;
        this.versions = versions;
        this.context = CurrentContext.of(() -> keys.context());
    }

    public static Credentials load(Path folder) {
        return load(folder, Set.of());
    }

    /** These serial numbers stay revoked, even if the folder's list is older or from another authority. */
    public static Credentials load(Path folder, Set<BigInteger> revokedBefore) {
        List<String> versions = versionsIn(folder);
        return new Credentials(KeySet.read(folder, revokedBefore), folder, versions);
    }

    private static List<String> versionsIn(Path folder) {
        return Stream.of(KeySet.CERTIFICATE, KeySet.KEY, KeySet.AUTHORITIES, KeySet.REVOCATIONS, IdentityTable.FILE)
                .map(name -> new File(folder.toFile(), name))
                .map(file -> file.lastModified() + " " + file.length())
                .toList();
    }

    /**
     * Reads the folder again if it has changed. A set that is half copied or broken leaves the last good one in use.
     *
     * @return whether a new set is in use
     */
    public boolean refresh() {
        return refresh(Set.of());
    }

    /** As {@link #refresh()}, and these serial numbers are revoked too. */
    public synchronized boolean refresh(Set<BigInteger> alsoRevoked) {
        if (folder == null) {
            return false;
        }
        List<String> found = versionsIn(folder);
        var revoked = new HashSet<>(keys.revoked());
        if (!revoked.addAll(alsoRevoked) && found.equals(versions) && problem == null) {
            return false;
        }
        versions = found;
        try {
            keys = checkedSuccessor(KeySet.read(folder, revoked));
            problem = null;
        } catch (InputException unusable) {
            problem = unusable.getMessage();
        }
        return problem == null;
    }

    /** The JDK shows any certificate that it is given, so a wrong one would cost every new connection. */
    private KeySet checkedSuccessor(KeySet next) {
        if (next.own().equals(keys.own())) {
            return next;
        }
        if (!next.stillTrusts(next.own())) {
            throw new InputException(
                    "the new certificate in " + folder + " is revoked, expired or from another authority");
        }
        if (!holder(next).equals(holder(keys))) {
            throw new InputException(
                    "the new certificate in " + folder + " is that of " + holder(next) + ", not of " + holder(keys));
        }
        return next;
    }

    private static String holder(KeySet set) {
        return Identity.of(set.own()).map(Identity::toString).orElse("nobody");
    }

    /** Why the files now in the folder are not the ones in use. */
    public Optional<String> problem() {
        return Optional.ofNullable(problem);
    }

    /** Empty if the certificate is revoked, expired or not from a trusted authority. */
    public Optional<Identity> own() {
        return identify(keys.own());
    }

    /** The serial numbers on every list that was ever in use here. */
    public Set<BigInteger> revoked() {
        return keys.revoked();
    }

    public Instant expiry() {
        return keys.own().getNotAfter().toInstant();
    }

    /** For clients and servers alike. */
    public SSLContext sslContext() {
        return context;
    }

    /** For a client library that takes no context. These do not follow a {@link #refresh}. */
    public KeyManagerFactory keyManagers() {
        return keys.keyManagers();
    }

    public TrustManagerFactory trustManagers() {
        return keys.trustManagers();
    }

    private static SSLParameters serverParameters() {
        var parameters = new SSLParameters();
        parameters.setProtocols(new String[] {"TLSv1.3"});
        parameters.setNeedClientAuth(true);
        return parameters;
    }

    public SSLEngine serverEngine() {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(false);
        engine.setSSLParameters(serverParameters());
        return engine;
    }

    /** Like {@link #serverEngine}, and several times as quick to shake hands. It must be added to a pipeline, which frees it. */
    @SuppressWarnings("ReferenceEquality")
    public SslHandler linkServer(ByteBufAllocator buffers, Executor steps) {
        KeySet inUse = keys;
        LinkTls tls = links;
        if (tls == null || tls.keys() != inUse) {
            tls = LinkTls.of(inUse);
            links = tls;
        }
        return tls.context().newHandler(buffers, steps);
    }

    /** Only with the ciphers that have what TLS 1.3 demands: forward secrecy and authenticated encryption. */
    public static void allowTls12(SSLEngine server) {
        server.setEnabledProtocols(new String[] {"TLSv1.3", "TLSv1.2"});
        server.setEnabledCipherSuites(Stream.of(server.getEnabledCipherSuites())
                .filter(suite -> suite.matches("TLS_(ECDHE_\\w+_WITH_)?(AES_\\d+_GCM|CHACHA20_POLY1305)_\\w+"))
                .toArray(String[]::new));
    }

    /** It accepts any node's certificate, whatever the host. Ask {@link #identify} which node it is. */
    public SSLEngine clientEngine() {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(true);
        return engine;
    }

    /** Like {@link #clientEngine}, and offers {@link #CLOUD_PROTOCOL}. */
    public SSLEngine cloudEngine() {
        SSLEngine engine = clientEngine();
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {CLOUD_PROTOCOL});
        engine.setSSLParameters(parameters);
        return engine;
    }

    /** Who is at the other end. Empty once its certificate is revoked or expired, however old the connection. */
    public Optional<Identity> identify(SSLSession session) {
        try {
            var certificate = (X509Certificate) session.getPeerCertificates()[0];
            Optional<Identity> client = identify(certificate);
            client.filter(who -> who.role() == Role.OPERATOR || who.role() == Role.MAKER)
                    .ifPresent(who -> lastShown.put(who.toString(), certificate));
            return client;
        } catch (SSLPeerUnverifiedException anonymous) {
            return Optional.empty();
        }
    }

    /** Why {@link #identify} may find nobody at the other end of a finished handshake. */
    public String refusalOf(SSLSession session) {
        try {
            var certificate = (X509Certificate) session.getPeerCertificates()[0];
            return keys.holderOf(certificate).isPresent()
                    ? "this certificate is revoked or expired: ask for a new one"
                    : "this certificate's subject, %s, names no known role: it needs one CN, and one O that is a role such as operator, or else a row in the node's identities.csv"
                            .formatted(certificate.getSubjectX500Principal().getName());
        } catch (SSLPeerUnverifiedException anonymous) {
            return "no certificate was shown";
        }
    }

    /** When the certificate ends that each operator and maker last showed, unless it no longer holds. */
    public SortedMap<String, Instant> clientExpiries() {
        lastShown.values().removeIf(certificate -> !keys.stillTrusts(certificate));
        var expiries = new TreeMap<String, Instant>();
        lastShown.forEach((who, certificate) ->
                expiries.put(who, certificate.getNotAfter().toInstant()));
        return expiries;
    }

    private Optional<Identity> identify(X509Certificate certificate) {
        return keys.stillTrusts(certificate) ? keys.holderOf(certificate) : Optional.empty();
    }
}
