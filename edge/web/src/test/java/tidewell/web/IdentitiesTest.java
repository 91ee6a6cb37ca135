package tidewell.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLHandshakeException;
import org.bouncycastle.asn1.x509.Extension;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tidewell.common.FolderLock;
import tidewell.common.InputException;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.PkiCommand;
import tidewell.web.identity.Role;

@Timeout(60)
@Tag("slow")
class IdentitiesTest {
    private static final Identity VIEWER = new Identity(Role.VIEWER, "ann", Set.of());
    private static final List<String> LOOPBACK = List.of("127.0.0.1");

    private final Path folder;
    private final Authority authority;
    private final Credentials node;
    private final Router router = new Router();
    private final WebServer server;
    private final List<NodeClient> clients = new ArrayList<>();
    private final List<Socket> sockets = new ArrayList<>();

    IdentitiesTest(@TempDir Path folder) throws IOException {
        this.folder = folder;
        authority = Authority.create(folder.resolve("pki"));
        node = Credentials.load(authority.issue(Identity.node(0), LOOPBACK));
        Router.Handler who = request -> Response.json(request.identity().name());
        router.get("/anyone", Access.ANYONE, who)
                .get("/read", Access.READ, who)
                .get("/read/{pool}", Access.READ, who)
                .get("/listen", Access.LISTEN, who)
                .get("/operate/{pool}", Access.OPERATE, who)
                .get("/administer", Access.ADMINISTER, who);
        server = WebServer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), node)
                .serve(router);
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        clients.forEach(NodeClient::close);
        server.close();
    }

    @Test
    void aTableGivesRolesToAnotherAuthoritysCertificatesAndTheirSubjectsGiveNone() throws Exception {
        Authority grid = Authority.create(folder.resolve("grid"));
        Path own = folder.resolve("pki/node-0");
        Path scada = grid.issue(new Identity(Role.LOCAL, "scada 1", Set.of()), List.of());
        Path admin = grid.issue(new Identity(Role.ADMIN, "admin", Set.of()), List.of());
        String issuer;
        try (var in = Files.newInputStream(scada.resolve("cert.pem"))) {
            issuer = ((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in))
                    .getIssuerX500Principal()
                    .getName();
        }
        String both = Files.readString(own.resolve("ca.pem")) + Files.readString(scada.resolve("ca.pem"));
        for (Path identity : List.of(own, scada, admin)) {
            Files.writeString(identity.resolve("ca.pem"), both);
        }
        String table = "issuer;subject;role;name;pools\n" + issuer + ";CN=scada 1, O=local;operator;tso;a b\n";
        Files.writeString(own.resolve("identities.csv"), table);
        assertThat(node.refresh()).as("%s", node.problem()).isTrue();

        for (String wrong : List.of(
                table.replace("operator", "node"),
                table.replace("a b", ""),
                table.replace(issuer, "CN=other"),
                table.replace("CN=scada", "scada"))) {
            Files.writeString(own.resolve("identities.csv"), wrong);
            assertThat(node.refresh()).isFalse();
            assertThat(node.problem().orElseThrow()).contains("identities.csv line 2, column");
        }
        NodeClient operator = client(Credentials.load(scada));
        assertThat(operator.get("/operate/b", String.class)).isEqualTo("tso");
        assertThatThrownBy(() -> operator.get("/operate/c", String.class)).hasMessageContaining("may not");
        assertThatThrownBy(() -> client(Credentials.load(admin)).get("/anyone", String.class))
                .hasMessageContaining("identities.csv");
        assertThat(client(authority.credentials(new Identity(Role.ADMIN, "ada", Set.of())))
                        .get("/administer", String.class))
                .isEqualTo("ada");
    }

    @Test
    void aSoundCertificateWithNoKnownRoleIsToldThat() {
        NodeClient client = client(authority.credentials(new Identity(Role.LOCAL, "tso", Set.of())));

        assertThatThrownBy(() -> client.get("/anyone", String.class))
                .hasMessageContainingAll("CN=tso,O=local", "names no known role")
                .hasMessageNotContaining("revoked");
    }

    @ParameterizedTest
    @CsvSource({
        "ADMIN,    /anyone /read /read/mine /read/other /listen /administer",
        "VIEWER,   /anyone /read /read/mine /read/other /listen",
        "OPERATOR, /anyone /read/mine /listen /operate/mine",
        "NODE,     /anyone /read /read/mine /read/other /listen",
        "MAKER,    /anyone",
        "UNIT,     /anyone"
    })
    void eachRoleHasItsOwnRights(Role role, String allowed) throws IOException {
        NodeClient client = client(authority.credentials(new Identity(role, "someone", Set.of("mine"))));
        for (String path : "/anyone /read /read/mine /read/other /listen /operate/mine /operate/other /administer"
                .split(" ", -1)) {
            assertThat(status(client, path))
                    .as(path)
                    .isEqualTo(List.of(allowed.split(" ", -1)).contains(path) ? 200 : 403);
        }
    }

    @Test
    void aMakerSpeaksOnlyForItsUnitsAndAUnitOnlyForItself() {
        var maker = new Identity(Role.MAKER, "acme", Set.of());
        var unit = new Identity(Role.UNIT, "u1", Set.of());
        assertThat(List.of(maker.speaksFor("u1", "acme"), unit.speaksFor("u1", "acme")))
                .containsOnly(true);
        assertThat(List.of(
                        maker.speaksFor("acme", "other"), unit.speaksFor("u2", "u1"), VIEWER.speaksFor("ann", "ann")))
                .containsOnly(false);
    }

    @Test
    void aNameCannotSmuggleInARoleOrLeaveItsFolder() {
        var odd = new Identity(Role.MAKER, "../x, O=admin+OU=\"ü\" #", Set.of());
        Path issued = authority.issue(odd, List.of());
        assertThat(issued).hasParentRaw(folder.resolve("pki"));
        assertThat(Credentials.load(issued).own()).contains(odd);
        assertThat(authority.credentials(Identity.LOCAL).own()).isEmpty();
    }

    @Test
    void strangersAndExpiredCertificatesGetNoConnection() throws IOException {
        Path foreign = Authority.create(folder.resolve("other")).issue(VIEWER, List.of());
        copy(authority.folder(Identity.node(0)), foreign, "ca.pem", "crl.pem");
        Path expired = authority.issue(VIEWER, List.of(), Duration.ofHours(-1));
        for (Path identity : List.of(foreign, expired)) {
            assertThatThrownBy(() -> status(client(Credentials.load(identity)), "/anyone"))
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void aCertificateThatEndsUnderAnOpenConnectionStopsWorkingAtOnce() throws Exception {
        Credentials ending = Credentials.load(authority.issue(VIEWER, List.of(), Duration.ofSeconds(4)));
        try (Socket socket = connect(ending)) {
            assertThat(ask(socket)).contains("200");
            Thread.sleep(Duration.between(Instant.now(), ending.expiry()).plusMillis(1));
            assertThat(ask(socket)).contains("403");
        }
    }

    @Test
    void revokingEndsOpenConnectionsAndStreamsButSparesTheReplacement() throws IOException {
        router.get(
                "/stream",
                Access.READ,
                _ -> Response.stream("text/plain", out -> {
                    while (true) {
                        out.write('.');
                        out.flush();
                        Thread.sleep(10);
                    }
                }));
        NodeClient old = client(Credentials.load(authority.issue(VIEWER, List.of())));
        InputStream stream = old.open("/stream");
        NodeClient renewed = client(Credentials.load(authority.issue(VIEWER, List.of())));
        assertThat(status(old, "/read")).isEqualTo(200);

        assertThat(authority.revoke(Role.VIEWER, "ann", true)).isEqualTo(1);
        assertThat(node.refresh()).isTrue();

        assertThat(status(old, "/read")).isEqualTo(403);
        assertThatThrownBy(stream::readAllBytes).isInstanceOf(IOException.class);
        assertThat(status(renewed, "/read")).isEqualTo(200);
    }

    @Test
    void aRequestWhoseBodyEndsAfterTheRevocationTakesNoEffect() throws Exception {
        var reading = new CountDownLatch(1);
        var effects = new AtomicInteger();
        router.post("/change", Access.READ, request -> {
            reading.countDown();
            return Response.json(effects.addAndGet(request.json(int[].class).length));
        });
        try (Socket socket = connect(Credentials.load(authority.issue(VIEWER, List.of())))) {
            socket.getOutputStream()
                    .write(
                            "POST /change HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: 3\r\n\r\n[1"
                                    .getBytes(StandardCharsets.US_ASCII));
            reading.await();
            authority.revoke(Role.VIEWER, "ann", false);
            node.refresh();
            socket.getOutputStream().write(']');

            assertThat(socket.getInputStream().readAllBytes()).asString().startsWith("HTTP/1.1 403");
            assertThat(effects).hasValue(0);
        }
    }

    /** Its requests are not slow to send or read, so none of them gives way. */
    @Test
    void oneIdentitysRequestsInProgressKeepNoOtherOut() throws Exception {
        var entered = new Semaphore(0);
        var end = new CountDownLatch(1);
        router.get("/queue", Access.READ_FILTERED, _ -> {
            entered.release();
            end.await();
            return Response.json("");
        });
        var greedy = authority.credentials(new Identity(Role.OPERATOR, "ann", Set.of("mine")));
        try {
            for (int i = 0; i < WebServer.MAX_OTHER_REQUESTS / 2; i++) {
                sockets.add(connect(greedy));
                sockets.getLast()
                        .getOutputStream()
                        .write("GET /queue HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                entered.acquire();
            }
            sockets.add(connect(greedy));
            assertThat(ask(sockets.getLast())).startsWith("HTTP/1.1 503");
            sockets.add(connect(authority.credentials(VIEWER)));
            assertThat(ask(sockets.getLast())).isEqualTo("HTTP/1.1 200 OK");
        } finally {
            end.countDown();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aFirstRequestIsAsOldAsTheHelloThatWaited() throws Exception {
        var routes = new Router().get("/anyone", Access.ANYONE, request -> {
            long millis = request.waitedMillis();
            return millis > 900 ? Response.json("old") : Response.error(400, "only " + millis);
        });
        try (var stalled = WebServer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), node);
                var plain = new Socket(InetAddress.getLoopbackAddress(), stalled.port()) {
                    @Override
                    public OutputStream getOutputStream() throws IOException {
                        return new FilterOutputStream(super.getOutputStream()) {
                            private boolean served;

                            @Override
                            public void write(byte[] bytes, int from, int count) throws IOException {
                                out.write(bytes, from, count);
                                if (!served) {
                                    served = true;
                                    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
                                            .execute(() -> stalled.serve(routes));
                                }
                            }
                        };
                    }
                }) {
            var tls = authority.credentials(VIEWER).sslContext().getSocketFactory();

            assertThat(ask(tls.createSocket(plain, "127.0.0.1", stalled.port(), true)))
                    .isEqualTo("HTTP/1.1 200 OK");
        }
    }

    @Test
    void aSweepClosesTheRevokedAndNoOther() throws IOException {
        try (Socket revoked = connect(Credentials.load(authority.issue(VIEWER, List.of())));
                Socket other = connect(authority.credentials(new Identity(Role.VIEWER, "bob", Set.of())))) {
            assertThat(List.of(ask(revoked), ask(other))).containsOnly("HTTP/1.1 200 OK");
            authority.revoke(Role.VIEWER, "ann", false);
            node.refresh();
            server.closeUntrusted();

            revoked.setSoTimeout(20_000);
            assertThat(revoked.getInputStream().transferTo(OutputStream.nullOutputStream()))
                    .isLessThan(1_000);
            assertThat(ask(other)).isEqualTo("HTTP/1.1 200 OK");
        }
    }

    @Test
    void clientsWithoutACertificateCannotLockTheOperatorOut() throws IOException {
        var operator = authority.credentials(new Identity(Role.OPERATOR, "tso", Set.of("mine")));
        try (Socket connected = connect(operator)) {
            assertThat(ask(connected)).isEqualTo("HTTP/1.1 200 OK");
            for (int i = 0; i < WebServer.maxConnections(Role.OPERATOR) + 1; i++) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.port()));
            }

            assertThat(status(client(operator), "/operate/mine")).isEqualTo(200);
            assertThat(ask(connected)).isEqualTo("HTTP/1.1 200 OK");
            assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void aRoleAtItsLimitLeavesTheOthersTheirRoom() throws IOException {
        var unit = authority.credentials(new Identity(Role.UNIT, "u1", Set.of()));
        for (int i = 0; i < WebServer.maxConnections(Role.UNIT); i++) {
            sockets.add(connect(unit));
            assertThat(ask(sockets.getLast())).isEqualTo("HTTP/1.1 200 OK");
        }
        assertThat(status(client(authority.credentials(VIEWER)), "/anyone")).isEqualTo(200);
        for (Socket socket : sockets) {
            assertThat(ask(socket)).isEqualTo("HTTP/1.1 200 OK");
        }
        assertThat(status(client(unit), "/anyone")).isEqualTo(200);
        assertThat(sockets.getFirst().getInputStream().transferTo(OutputStream.nullOutputStream()))
                .as("the longest idle is closed")
                .isLessThan(1_000);
    }

    @Test
    void aSessionFromBeforeARevocationDoesNotLetItsHolderBackIn() throws IOException {
        Credentials viewer = Credentials.load(authority.issue(VIEWER, List.of()));
        try (Socket first = connect(viewer)) {
            assertThat(ask(first)).isEqualTo("HTTP/1.1 200 OK");
        }
        authority.revoke(Role.VIEWER, "ann", false);
        node.refresh();
        try (Socket again = connect(viewer)) {
            assertThat(ask(again)).isEqualTo("HTTP/1.1 403 Forbidden");
        }
    }

    @Test
    void losingTheRevocationListRevivesNobody() throws IOException {
        NodeClient revoked = client(Credentials.load(authority.issue(VIEWER, List.of())));
        authority.revoke(Role.VIEWER, "ann", false);
        node.refresh();

        Files.delete(authority.folder(Identity.node(0)).resolve("crl.pem"));

        assertThat(node.refresh()).isFalse();
        assertThat(node.problem().orElseThrow()).contains("has lost its crl.pem");
        assertThat(status(revoked, "/read")).isEqualTo(403);
    }

    @Test
    void aFolderWithoutItsListIsRefused() throws IOException {
        Path issued = authority.folder(Identity.node(0));
        Files.writeString(issued.resolve("crl.pem"), "");
        assertThatThrownBy(() -> Credentials.load(issued)).hasMessageContaining("crl.pem cannot be read");
        Files.delete(issued.resolve("crl.pem"));
        assertThatThrownBy(() -> Credentials.load(issued)).hasMessageContaining("has lost its crl.pem");
    }

    @Test
    void anOlderListRevivesNobody() throws IOException {
        Path list = authority.folder(Identity.node(0)).resolve("crl.pem");
        String older = Files.readString(list);
        NodeClient revoked = client(Credentials.load(authority.issue(VIEWER, List.of())));
        authority.revoke(Role.VIEWER, "ann", false);
        node.refresh();

        Files.writeString(list, older);

        assertThat(node.refresh()).isTrue();
        assertThat(status(revoked, "/read")).isEqualTo(403);
    }

    @Test
    void theListOfEachOfTwoAuthoritiesCounts() throws IOException {
        Authority next = Authority.create(folder.resolve("next"));
        Path revoked = next.issue(VIEWER, List.of());
        Path good = next.issue(new Identity(Role.VIEWER, "bob", Set.of()), List.of());
        next.revoke(Role.VIEWER, "ann", false);
        Path own = authority.folder(Identity.node(0));
        for (String name : List.of("ca.pem", "crl.pem")) {
            String both = Files.readString(own.resolve(name)) + Files.readString(good.resolve(name));
            for (Path identity : List.of(own, revoked, good)) {
                Files.writeString(identity.resolve(name), both);
            }
        }
        Files.copy(own.resolve("ca.pem"), own.resolve("cluster-ca.pem"));

        assertThat(node.refresh()).isTrue();
        assertThat(status(client(Credentials.load(good)), "/read")).isEqualTo(200);
        assertThat(status(client(Credentials.load(revoked)), "/read")).isEqualTo(403);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ca.pem", "crl.pem"})
    void aSecondBlockThatIsHalfCopiedIsNotPassedOver(String name) throws IOException {
        Path file = authority.folder(Identity.node(0)).resolve(name);
        String whole = Files.readString(file);
        Files.writeString(file, whole + whole.substring(0, whole.length() / 2));

        assertThat(node.refresh()).isFalse();
    }

    @Test
    void anOperatorHasNoMorePoolsThanAHandshakeCarries() throws IOException {
        IntFunction<Set<String>> pools = count ->
                IntStream.range(0, count).mapToObj(i -> "pool" + (1_000 + i)).collect(Collectors.toSet());
        NodeClient largest = client(
                Credentials.load(authority.issue(new Identity(Role.OPERATOR, "tso", pools.apply(1_630)), List.of())));
        assertThat(status(largest, "/operate/pool2629")).isEqualTo(200);
        assertThatThrownBy(() -> status(
                        client(authority.credentials(new Identity(Role.OPERATOR, "tso", pools.apply(1_800)))),
                        "/anyone"))
                .isInstanceOf(IOException.class);

        assertThatThrownBy(() -> pki(
                        "issue",
                        folder.resolve("pki"),
                        "OPERATOR",
                        "tso",
                        "--pools",
                        String.join(",", pools.apply(1_640))))
                .hasMessageContaining("1640 pools do not fit one certificate");
    }

    @Test
    void aCommandSendsNothingToARevokedNode() {
        Path admin = authority.issue(new Identity(Role.ADMIN, "admin", Set.of()), List.of());
        assertThat(client(Credentials.load(admin)).get("/read", String.class)).isEqualTo("admin");

        authority.revoke(Role.NODE, "0", false);

        assertThatThrownBy(() -> client(Credentials.load(admin)).get("/read", String.class))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("the certificate of node 0 is revoked");
    }

    @Test
    void anOperatorsExpiryIsKnownUntilItsCertificateIsRevoked() throws IOException {
        var tso = new Identity(Role.OPERATOR, "tso", Set.of("mine"));
        Credentials ending = Credentials.load(authority.issue(tso, List.of(), Duration.ofDays(3)));
        status(client(ending), "/anyone");
        assertThat(node.clientExpiries()).containsOnlyKeys("operator tso").containsValue(ending.expiry());

        authority.revoke(Role.OPERATOR, "tso", false);
        node.refresh();
        assertThat(node.clientExpiries()).isEmpty();
    }

    @Test
    void aNodeIsTrustedOnlyUnderItsOwnNames() {
        var byOtherName =
                new NodeClient(URI.create("https://localhost:" + server.port()), authority.credentials(VIEWER));
        clients.add(byOtherName);
        assertThatThrownBy(() -> status(byOtherName, "/read")).isInstanceOf(SSLHandshakeException.class);
    }

    private Socket connect(Credentials credentials) throws IOException {
        return credentials.sslContext().getSocketFactory().createSocket("127.0.0.1", server.port());
    }

    /** Gives the status line, and leaves the connection ready for another request. */
    private static String ask(Socket socket) throws IOException {
        socket.getOutputStream().write("GET /anyone HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(UTF_8));
        var response = new StringBuilder();
        while (response.chars().filter(letter -> letter == '"').count() < 2) {
            response.append((char) socket.getInputStream().readNBytes(1)[0]);
        }
        return response.toString().lines().findFirst().orElseThrow();
    }

    @Test
    void aHalfCopiedSetLeavesTheOldOneInUse() throws IOException {
        Path live = Files.createDirectory(folder.resolve("live"));
        Path issued = authority.folder(Identity.node(0));
        copy(issued, live, "cert.pem", "key.pem", "ca.pem", "crl.pem");
        Credentials running = Credentials.load(live);
        var firstExpiry = running.expiry();
        authority.issue(Identity.node(0), LOOPBACK, Duration.ofDays(5));

        copy(issued, live, "cert.pem", "crl.pem");
        assertThat(running.refresh()).isFalse();
        assertThat(running.problem().orElseThrow()).contains("key.pem is not the key of cert.pem");
        assertThat(running.expiry()).isEqualTo(firstExpiry);

        copy(issued, live, "key.pem");
        assertThat(running.refresh()).isTrue();
        assertThat(running.expiry()).isBefore(firstExpiry);
    }

    @Test
    void aReplacementThatNoPeerWouldAcceptLeavesTheOldSetInUse() throws IOException {
        Path live = authority.folder(Identity.node(0));
        Path stranger = Authority.create(folder.resolve("other")).issue(Identity.node(0), LOOPBACK);
        for (Path wrong : List.of(authority.issue(Identity.node(1), LOOPBACK), stranger)) {
            copy(wrong, live, "cert.pem", "key.pem");
            assertThat(node.refresh()).isFalse();
        }
        authority.issue(Identity.node(0), LOOPBACK, Duration.ofHours(-1));
        assertThat(node.refresh()).isFalse();

        assertThat(node.problem().orElseThrow()).contains("expired");
        assertThat(node.own()).contains(Identity.node(0));
        assertThat(status(client(authority.credentials(VIEWER)), "/read")).isEqualTo(200);
    }

    @Test
    void aListNamesItsNumberAndItsAuthoritysKey() throws IOException, GeneralSecurityException {
        try (InputStream in = Files.newInputStream(folder.resolve("pki/authority/crl.pem"))) {
            var list = (X509CRL) CertificateFactory.getInstance("X.509").generateCRL(in);
            assertThat(list.getNonCriticalExtensionOIDs())
                    .containsOnly(Extension.cRLNumber.getId(), Extension.authorityKeyIdentifier.getId());
        }
    }

    @Test
    void aRegisterThatWasCutShortStillRevokes() throws IOException {
        Path register = folder.resolve("pki/authority/issued.pem");
        String torn = Files.readString(register).substring(0, 200);
        for (int i = 0; i < 2; i++) {
            authority.issue(VIEWER, List.of());
            Files.writeString(register, torn, StandardOpenOption.APPEND);
        }

        assertThat(authority.revoke(Role.VIEWER, "ann", false)).isEqualTo(2);
    }

    @Test
    void twoRevocationsAtOnceCannotLoseOne() throws IOException {
        try (var _ = FolderLock.take(folder.resolve("pki/authority")).orElseThrow()) {
            assertThatThrownBy(() -> authority.revoke(Role.NODE, "0", false))
                    .hasMessageContaining("nothing was revoked");
        }
        assertThat(authority.revoke(Role.NODE, "0", false)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.example.", "a..example", "a-.example", "10.0.0.256", "10.0.1", "1:::2"})
    void aHostThatNoClientCanMatchIsRefused(String host) {
        assertThatThrownBy(() -> pki("issue", folder.resolve("pki"), "NODE", "1", "--hosts", host))
                .hasMessageContaining("is not a host name or address");
        pki("issue", folder.resolve("pki"), "NODE", "1", "--hosts", "::1,fd00::5,10.0.0.5,Node-1.example,node1");
    }

    @Test
    void oneCommandMakesAWorkingSet() throws IOException {
        Path pools = Files.writeString(folder.resolve("pools.csv"), "pool,sold_kw\np1,10\np2,10\n");
        Path fleet = Files.writeString(folder.resolve("fleet.csv"), """
                unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh
                u1,p1,acme,cloud,5,5,10
                u2,p2,acme,direct,5,5,10
                """);
        Path set = folder.resolve("set");
        pki("init", set, "--hosts", "a.example,10.0.0.2", "--pools", pools, "--fleet", fleet);

        assertThat(set.toFile().list())
                .containsExactlyInAnyOrder(
                        "authority",
                        "node-0",
                        "node-1",
                        "admin",
                        "oncall",
                        "desk",
                        "finance",
                        "metrics",
                        "backup",
                        "viewer",
                        "operator",
                        "maker-acme",
                        "unit-u2");
        assertThat(Credentials.load(set.resolve("operator")).own().orElseThrow().pools())
                .containsOnly("p1", "p2");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(set.resolve("authority/key.pem"))))
                .isEqualTo("rw-------");
        assertThatThrownBy(() -> pki("init", set, "--hosts", "a")).hasMessageContaining("already holds an authority");
        assertThatThrownBy(() -> pki("issue", set, "OPERATOR", "tso")).hasMessageContaining("needs --pools");
        assertThatThrownBy(() -> pki("revoke", set, "MAKER", "acne"))
                .hasMessageContaining("has issued nothing to maker");
        assertThatThrownBy(() -> pki("init", folder.resolve("no"), "--hosts", "a:7100"))
                .hasMessageContaining("Leave out any port");
        assertThat(folder.resolve("no")).doesNotExist();
    }

    private static void pki(Object... arguments) {
        var command = new CommandLine(new PkiCommand());
        var parsed = command.parseArgs(
                List.of(arguments).stream().map(String::valueOf).toArray(String[]::new));
        try {
            new CommandLine.RunLast().execute(parsed);
        } catch (CommandLine.ExecutionException failed) {
            throw failed.getCause() instanceof InputException refusal ? refusal : failed;
        }
    }

    private static void copy(Path from, Path to, String... names) throws IOException {
        for (String name : names) {
            Files.copy(from.resolve(name), to.resolve(name), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private NodeClient client(Credentials credentials) {
        clients.add(new NodeClient(URI.create("https://127.0.0.1:" + server.port()), credentials));
        return clients.getLast();
    }

    private static int status(NodeClient client, String path) throws IOException {
        HttpRequest request = client.request(path).build();
        var response = client.send(request);
        response.body().readAllBytes();
        return response.statusCode();
    }
}
