package tidewell.web.identity;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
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
import tidewell.common.InputException;

/**
 * One identity's folder: its {@code cert.pem} and {@code key.pem}, the {@code ca.pem} that it trusts, and the
 * {@code crl.pem} of revoked certificates. The files can be replaced while it is in use.
 */
public final class Credentials {
    /** A maker's cloud offers this ALPN name, so that its handshake need not wait for those of single units. */
    public static final String CLOUD_PROTOCOL = "tidewell-cloud";

    private final @Nullable Path folder;
    private final SSLContext context;
    private final Expiries expiries = new Expiries();
    private final Map<PortTls.Use, PortTls> ports = new ConcurrentHashMap<>();
    private volatile KeySet keys;
    private volatile @Nullable String problem;
    private List<String> versions;

    Credentials(KeySet first, @Nullable Path folder, List<String> versions) {
        this.folder = folder;
        this.keys = first;
        this.versions = versions;
        this.context = CurrentContext.of(() -> keys.context());
    }

    public static Credentials load(Path folder) {
        return load(folder, Distrust.NONE);
    }

    /** What was ruled out before stays so, even if the folder's files are older. */
    public static Credentials load(Path folder, Distrust before) {
        List<String> versions = versionsIn(folder);
        return new Credentials(new FolderReading(folder).first(before), folder, versions);
    }

    private static List<String> versionsIn(Path folder) {
        return Stream.of(
                        KeySet.CERTIFICATE,
                        KeySet.KEY,
                        KeySet.AUTHORITIES,
                        KeySet.CLUSTER_AUTHORITIES,
                        KeySet.REVOCATIONS,
                        IdentityTable.FILE)
                .map(name -> new File(folder.toFile(), name))
                .map(file -> file.lastModified() + " " + file.length())
                .toList();
    }

    /**
     * Reads the folder again if it has changed. A file that is half copied or broken leaves its last good content in use.
     *
     * @return whether new files are in use, all or some
     */
    public boolean refresh() {
        return refresh(Distrust.NONE);
    }

    /** As {@link #refresh()}, and this is ruled out too, whatever the folder holds. */
    public synchronized boolean refresh(Distrust also) {
        if (folder == null) {
            return false;
        }
        List<String> found = versionsIn(folder);
        if (rulesOut(also) && found.equals(versions) && problem == null) {
            return false;
        }
        KeySet last = keys;
        var reading = new FolderReading(folder);
        keys = reading.after(last, also);
        versions = found;
        problem = reading.problem().map(InputException::getMessage).orElse(null);
        return problem == null || !keys.equals(last);
    }

    /** Why the files now in the folder are not the ones in use. */
    public Optional<String> problem() {
        return Optional.ofNullable(problem);
    }

    /** Authorities are confined to the rows of a table that is not there. */
    public boolean hasLostItsTable() {
        return folder != null && keys.trust().confinesAny() && !Files.exists(folder.resolve(IdentityTable.FILE));
    }

    /** An authority seems to be from {@code tidewell pki}, and no file says what it is for. */
    public boolean hasUnnamedSibling() {
        return keys.trust().hasUnnamedSibling();
    }

    /** Empty if the certificate is revoked, expired or not from a trusted authority. */
    public Optional<Identity> own() {
        return keys.trust().identify(keys.trust().own());
    }

    /** An authority that is not trusted here needs no confining. */
    public boolean rulesOut(Distrust other) {
        Trust trust = keys.trust();
        return trust.distrust().coversCertificatesOf(other)
                && trust.issuers().all().stream()
                        .map(Issuers.Issuer::key)
                        .filter(other.confined()::contains)
                        .allMatch(trust.distrust().confined()::contains);
    }

    /** All that was ever ruled out here. */
    public Distrust distrust() {
        return keys.trust().distrust();
    }

    /** Those of the {@code ca.pem} in use. */
    public List<X509Certificate> authorities() {
        return keys.trust().issuers().certificates();
    }

    public Instant expiry() {
        return keys.trust().own().getNotAfter().toInstant();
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

    /** The JDK's, for a port that must {@link #allowTls12}. */
    public SSLEngine serverEngine() {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(false);
        engine.setSSLParameters(serverParameters());
        return engine;
    }

    /** For the port of units and makers. Like the next three, it must be added to a pipeline, which frees it. */
    public SslHandler linkServer(ByteBufAllocator buffers, Executor steps) {
        return handler(PortTls.Use.LINKS, buffers, steps);
    }

    public SslHandler webServer(ByteBufAllocator buffers, Executor steps) {
        return handler(PortTls.Use.WEB, buffers, steps);
    }

    public SslHandler peerServer(ByteBufAllocator buffers, Executor steps) {
        return handler(PortTls.Use.PEERS, buffers, steps);
    }

    /** It accepts any node's certificate, whatever the host. Ask {@link #identify} which node it is. */
    public SslHandler peerClient(ByteBufAllocator buffers, Executor steps) {
        return handler(PortTls.Use.DIALLING_PEERS, buffers, steps);
    }

    @SuppressWarnings("ReferenceEquality")
    private SslHandler handler(PortTls.Use use, ByteBufAllocator buffers, Executor steps) {
        return ports.compute(use, (_, last) -> last != null && last.keys() == keys ? last : PortTls.of(keys, use))
                .context()
                .newHandler(buffers, steps);
    }

    /** Whether a {@link #linkServer} now keeps its state on the heap. */
    public boolean linksAreOnTheHeap() {
        return PortTls.isOnTheHeap(keys, PortTls.Use.LINKS);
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
        return shownIn(session).flatMap(certificate -> {
            Optional<Identity> client = keys.trust().identify(certificate);
            client.ifPresent(who -> expiries.note(who, certificate, System.nanoTime()));
            return client;
        });
    }

    static Optional<X509Certificate> shownIn(SSLSession session) {
        try {
            return Optional.of((X509Certificate) session.getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException anonymous) {
            return Optional.empty();
        }
    }

    Trust trust() {
        return keys.trust();
    }

    /** Why {@link #identify} may find nobody at the other end of a finished handshake. */
    public String refusalOf(SSLSession session) {
        try {
            var certificate = (X509Certificate) session.getPeerCertificates()[0];
            Optional<Chains.End> above = keys.trust().endedAuthorityOf(certificate);
            if (above.isPresent()) {
                return "this certificate does not hold, since " + above.get() + ": ask for a new one";
            }
            return !keys.trust().holds(certificate)
                    ? "this certificate is revoked or expired: ask for a new one"
                    : "this certificate's subject, %s, names no known role: from the cluster's authority it needs one CN, and one O that is a role such as operator, and from any other a row in the node's identities.csv. A second authority of the cluster belongs in the node's cluster-ca.pem"
                            .formatted(certificate.getSubjectX500Principal().getName());
        } catch (SSLPeerUnverifiedException anonymous) {
            return "no certificate was shown";
        }
    }

    /** When the first of the certificates ends that each operator and maker uses. */
    public SortedMap<String, Instant> clientExpiries() {
        return expiries.under(keys.trust());
    }

    public Optional<Expiries.Units> unitExpiries() {
        return expiries.units(System.nanoTime());
    }

    /** A sentence for each authority of {@code ca.pem} whose certificates do not hold, or soon will not. */
    public List<String> failingAuthorities() {
        Trust trust = keys.trust();
        return Stream.concat(
                        trust.issuers().flaws().stream(),
                        trust.endingAuthorities().stream().map(Chains.End::toString))
                .toList();
    }

    /** All to whom {@code identities.csv} gives a role. */
    public List<Identity> named() {
        return keys.trust().table().identities();
    }
}
