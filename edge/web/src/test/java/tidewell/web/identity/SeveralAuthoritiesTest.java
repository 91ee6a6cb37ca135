package tidewell.web.identity;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that trusts the authorities of grid operators beside its own. */
@Tag("slow")
class SeveralAuthoritiesTest {
    private static final String HEADER = "issuer;subject;role;name;pools\n";
    private static final BigInteger FIRST = BigInteger.valueOf(0x1000);
    private static final Identity VIEWER = new Identity(Role.VIEWER, "ann", Set.of());

    private final Authority cluster;
    private final Path folder;
    private final String ownAuthority;
    private final String ownList;
    private final Grid north;
    private final Grid south;
    private Credentials node;
    private int writes;

    SeveralAuthoritiesTest(@TempDir Path root) throws Exception {
        cluster = Authority.create(root);
        folder = cluster.issue(Identity.node(0), List.of());
        ownAuthority = Files.readString(folder.resolve(KeySet.AUTHORITIES));
        ownList = Files.readString(folder.resolve(KeySet.REVOCATIONS));
        node = Credentials.load(folder);
        north = new Grid("CN=North");
        south = new Grid("CN=South");
    }

    @Test
    void aListRevokesOnlyWhatItsOwnAuthorityIssued() throws Exception {
        trust(north, south);
        SSLSession ofNorth = connect(north.scada());
        north.revoked.add(FIRST);
        north.revoked.add(
                Pem.certificates(folder.resolve(KeySet.CERTIFICATE)).getFirst().getSerialNumber());
        trust(north, south);

        assertThat(node.identify(ofNorth)).isEmpty();
        assertThat(who(south.scada())).isPresent();
        assertThat(who(Credentials.load(folder))).contains(Identity.node(0));
    }

    @Test
    void anAuthorityCanTakeANewKeyUnderItsName() throws Exception {
        var renewed = new Grid("CN=North");
        trust(north, renewed);
        node = Credentials.load(folder);
        SSLSession old = connect(north.scada());
        assertThat(List.of(node.identify(old), who(renewed.scada()))).allMatch(Optional::isPresent);

        trust(renewed);

        assertThat(node.identify(old)).isEmpty();
        assertThat(who(renewed.scada())).isPresent();
    }

    @Test
    void aNumberWithoutItsIssuerStaysRevokedForAllThatItMayHaveMeant() throws Exception {
        north.revoked.add(FIRST);
        trust(north, south);
        var stored = new Serials(List.of("1000", "7"), null).revocations();
        node = Credentials.load(folder, Distrust.of(stored));
        north.revoked.clear();
        var later = new Grid("CN=East");
        trust(north, south, later);

        assertThat(who(north.scada())).isEmpty();
        assertThat(who(south.scada())).isEmpty();
        assertThat(who(later.issue("CN=scada", BigInteger.valueOf(7), 365))).isEmpty();
        assertThat(who(later.scada())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"identities.csv", "ca.pem", "cert.pem", "key.pem", "crl.pem"})
    void aMistakeInAnyFileHoldsUpNoRevocation(String wrong) throws Exception {
        trust(north, south);
        List<SSLSession> sessions =
                List.of(connect(north.scada()), connect(south.issue("CN=scada", BigInteger.TEN, 9)));
        north.revoked.add(FIRST);
        write(north, south);
        put(wrong, Files.readString(folder.resolve(wrong)).replaceFirst("\n....", "\n!"));

        node.refresh(Distrust.of(new Serials(List.of("a"), null).revocations()));

        assertThat(node.problem().orElseThrow()).contains(wrong);
        assertThat(sessions).allMatch(session -> node.identify(session).isEmpty());
        assertThat(who(south.scada())).isPresent();
    }

    @Test
    void aWrongListHoldsUpNoChangeOfTheTable() throws Exception {
        trust(north, south);
        put(KeySet.REVOCATIONS, "");
        put(IdentityTable.FILE, HEADER + south.row());
        node.refresh();

        assertThat(who(north.scada())).isEmpty();
        assertThat(who(south.scada())).isPresent();
    }

    @Test
    void norDoesAnAuthorityThatHasGoneMissing() throws Exception {
        trust(north, south);
        put(KeySet.AUTHORITIES, ownAuthority + north.pem());
        node.refresh();
        put(IdentityTable.FILE, HEADER + south.row());
        node.refresh();

        assertThat(who(north.scada())).isEmpty();
    }

    @Test
    void besideAWrongTableAnAuthorityGoesAndNoneComes() throws Exception {
        trust(north, south);
        SSLSession device = connect(south.issue("CN=u1,O=unit", FIRST, 365));
        trust(north);
        SSLSession scada = connect(north.scada());
        put(KeySet.AUTHORITIES, ownAuthority + south.pem());
        node.refresh();

        assertThat(node.identify(scada)).isEmpty();
        assertThat(node.identify(device)).isEmpty();
    }

    @Test
    void aNodeKeepsItsOwnAuthorityThoughAnotherWasCopiedOverIt() throws Exception {
        trust(north);
        put(KeySet.AUTHORITIES, north.pem());
        node.refresh();

        assertThat(node.problem()).isPresent();
        assertThat(who(cluster.credentials(Identity.node(1)))).isPresent();
    }

    @ParameterizedTest
    @EnumSource(names = "LOCAL", mode = EnumSource.Mode.EXCLUDE)
    void aTableThatIsCutOrLostGivesItsAuthorityNoRole(Role role) throws Exception {
        trust(north);
        Credentials forged = north.issue("CN=1,O=" + role.word(), FIRST, 365);
        put(IdentityTable.FILE, HEADER);
        node.refresh();
        assertThat(who(forged)).isEmpty();

        Files.delete(folder.resolve(IdentityTable.FILE));
        node = Credentials.load(folder, node.distrust());
        assertThat(who(forged)).isEmpty();

        node = Credentials.load(folder);
        assertThat(who(forged)).as("of one that was never named").isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            unit;*      | CN=u1,O=unit     | true
            unit;*      | CN=acme,O=maker  | false
            unit;*      | CN=ann,O=admin   | false
            unit;acme-* | CN=acme-7,O=unit | true
            unit;acme-* | CN=bolt-7,O=unit | false
            maker;acme  | CN=acme,O=maker  | true
            maker;acme  | CN=acme2,O=maker | false
            maker;acme  | CN=acme,O=unit   | false
            """)
    void aRowForAnySubjectAllowsOnlyItsRoleAndItsNames(String row, String subject, boolean allowed) throws Exception {
        trust(north, south);
        put(IdentityTable.FILE, HEADER + "CN=North;*;" + row + ";\n");
        node.refresh();

        assertThat(node.problem()).isEmpty();
        assertThat(who(north.issue(subject, FIRST, 365)).isPresent()).isEqualTo(allowed);
        assertThat(who(south.issue(subject, FIRST, 365))).isEmpty();
    }

    @Test
    void noOtherRoleMayHaveAnySubject() throws Exception {
        trust(north);
        put(IdentityTable.FILE, HEADER + "CN=North;*;admin;*;\n");
        node.refresh();

        assertThat(node.problem().orElseThrow()).contains("line 2", "only a unit or a maker");
        assertThat(who(north.issue("CN=ann,O=admin", FIRST, 365))).isEmpty();
    }

    @Test
    void anAuthorityIsNotTheClustersJustByItsName() throws Exception {
        var namesake = new Grid("CN=Tidewell authority 0123456789abcdef");
        put(KeySet.AUTHORITIES, ownAuthority + namesake.pem());
        node = Credentials.load(folder);

        assertThat(who(namesake.issue("CN=1,O=admin", FIRST, 365))).isEmpty();
    }

    @Test
    void norByTheVeryNameOfTheNodesOwn() throws Exception {
        X509Certificate own =
                Pem.certificates(folder.resolve(KeySet.AUTHORITIES)).getFirst();
        var namesake = new Grid(own.getSubjectX500Principal().getName());
        put(KeySet.AUTHORITIES, ownAuthority + namesake.pem());
        node = Credentials.load(folder);

        assertThat(who(namesake.issue("CN=1,O=node", FIRST, 365))).isEmpty();
    }

    @Test
    void theClustersAuthorityIsReplacedOnceTheNodeIsToldOfBoth(@TempDir Path elsewhere) throws Exception {
        Authority next = Authority.create(elsewhere);
        Path renewed = next.issue(Identity.node(0), List.of());
        String both = ownAuthority + Files.readString(renewed.resolve(KeySet.AUTHORITIES));
        var peers = new ArrayList<Credentials>();
        for (Authority each : List.of(cluster, next)) {
            Path peer = each.issue(Identity.node(1), List.of());
            Files.writeString(peer.resolve(KeySet.AUTHORITIES), both);
            peers.add(Credentials.load(peer));
        }
        put(KeySet.AUTHORITIES, both);
        node.refresh();
        assertThat(who(peers.getLast())).isEmpty();
        assertThat(node.hasUnnamedSibling()).isTrue();
        assertThat(node.refusalOf(connect(peers.getLast()))).contains("cluster-ca.pem");

        for (String name : List.of(KeySet.CERTIFICATE, KeySet.KEY)) {
            put(name, Files.readString(renewed.resolve(name)));
        }
        node.refresh();
        assertThat(node.problem().orElseThrow()).contains("cluster-ca.pem");
        assertThat(who(peers.getFirst())).isPresent();

        put("cluster-ca.pem", both);
        node.refresh();
        assertThat(node.hasUnnamedSibling()).isFalse();
        assertThat(node.problem()).isEmpty();
        assertThat(peers).allMatch(peer -> who(peer).isPresent());

        put("cluster-ca.pem", both.substring(0, both.length() - 100));
        node.refresh();
        assertThat(node.problem().orElseThrow()).contains("cluster-ca.pem");
        assertThat(peers).allMatch(peer -> who(peer).isPresent());

        Files.delete(folder.resolve("cluster-ca.pem"));
        node.refresh();
        assertThat(peers).map(peer -> who(peer).isPresent()).containsExactly(false, true);
    }

    @Test
    void oneThatATableOnceNamedCanBecomeTheClusters() throws Exception {
        trust(north);
        Files.delete(folder.resolve(IdentityTable.FILE));
        put(KeySet.CLUSTER_AUTHORITIES, north.pem());
        node.refresh();

        assertThat(who(north.issue("CN=1,O=node", FIRST, 365))).contains(Identity.node(1));
        assertThat(node.hasLostItsTable()).isFalse();
    }

    @Test
    void aConnectionIsNobodysOnceItsRowHasChanged() throws Exception {
        trust(north, south);
        var changed = new Admission(node, connect(north.scada()));
        var same = new Admission(node, connect(south.scada()));
        put(IdentityTable.FILE, HEADER + north.row().replace(";a", ";b") + south.row());
        node.refresh();

        assertThat(changed.identity()).isEmpty();
        assertThat(changed.refusal()).contains("connect again");
        assertThat(same.identity()).isPresent();
    }

    @Test
    void aRenewedHostDoesNotHideTheExpiryOfItsTwin() throws Exception {
        trust(north);
        Credentials old = north.issue("CN=scada", BigInteger.ONE, 5);
        assertThat(List.of(who(old), who(north.scada()), who(cluster.credentials(VIEWER))))
                .allMatch(Optional::isPresent);

        assertThat(node.clientExpiries().values()).containsExactly(old.expiry());
    }

    @Test
    void untilThatIsNoLongerSeen() throws Exception {
        var maker = new Identity(Role.MAKER, "m", Set.of());
        X509Certificate old = north.certify(maker.subject(), north.keys.getPublic(), BigInteger.ONE, 5);
        X509Certificate renewed = north.certify(maker.subject(), north.keys.getPublic(), FIRST, 365);
        var expiries = new Expiries();
        expiries.note(maker, old, 0);
        expiries.note(maker, renewed, Expiries.IN_USE.toNanos());

        var trust = new Trust(old, new Issuers(List.of(north.certificate)));
        assertThat(expiries.under(trust).values())
                .containsExactly(renewed.getNotAfter().toInstant());
    }

    private void trust(Grid... grids) throws Exception {
        write(grids);
        node.refresh();
        assertThat(node.problem()).isEmpty();
    }

    private void write(Grid... grids) throws Exception {
        var authorities = new StringBuilder(ownAuthority);
        var lists = new StringBuilder(ownList);
        var rows = new HashSet<String>();
        for (Grid grid : grids) {
            authorities.append(grid.pem());
            var signer = new Signer(grid.certificate, grid.keys.getPrivate());
            lists.append(Pem.text("X509 CRL", signer.revocationList(grid.revoked)));
            rows.add(grid.row());
        }
        put(KeySet.AUTHORITIES, authorities.toString());
        put(KeySet.REVOCATIONS, lists.toString());
        put(IdentityTable.FILE, HEADER + String.join("", rows));
    }

    private void put(String name, String text) throws IOException {
        Files.setLastModifiedTime(Files.writeString(folder.resolve(name), text), FileTime.fromMillis(++writes));
    }

    private Optional<Identity> who(Credentials client) {
        return node.identify(connect(client));
    }

    private SSLSession connect(Credentials client) {
        SSLEngine engine = node.serverEngine();
        var tls = new SslHandler(engine);
        var ends = List.of(new EmbeddedChannel(new SslHandler(client.clientEngine())), new EmbeddedChannel(tls));
        for (int flight = 0; flight < 8; flight++) {
            EmbeddedChannel from = ends.get(flight % 2);
            for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
                ends.get(1 - flight % 2).writeInbound(bytes);
            }
        }
        assertThat(tls.handshakeFuture().isSuccess()).isTrue();
        return engine.getSession();
    }

    /** It gives whatever serial numbers it likes. */
    private final class Grid {
        final X500Principal name;
        final KeyPair keys;
        final X509Certificate certificate;
        final Set<BigInteger> revoked = new HashSet<>();

        Grid(String name) throws Exception {
            this.name = new X500Principal(name);
            keys = Signer.newKeys();
            certificate = certify(this.name, keys.getPublic(), BigInteger.TWO, 3_650);
        }

        X509Certificate certify(X500Principal subject, PublicKey key, BigInteger serial, int days) throws Exception {
            Date end = Date.from(Instant.now().plus(Duration.ofDays(days)));
            var draft = new JcaX509v3CertificateBuilder(name, serial, Date.from(Instant.EPOCH), end, subject, key)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(subject.equals(name)));
            return new JcaX509CertificateConverter()
                    .getCertificate(
                            draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
        }

        Credentials issue(String subject, BigInteger serial, int days) throws Exception {
            KeyPair own = Signer.newKeys();
            var trust = new Trust(
                    certify(new X500Principal(subject), own.getPublic(), serial, days),
                    new Issuers(
                            Pem.certificates(folder.resolveSibling("authority").resolve(KeySet.AUTHORITIES))));
            return new Credentials(KeySet.of(trust, own.getPrivate()), null, List.of());
        }

        Credentials scada() throws Exception {
            return issue("CN=scada", FIRST, 365);
        }

        String pem() throws Exception {
            return Pem.text("CERTIFICATE", certificate.getEncoded());
        }

        String row() {
            return name.getName() + ";CN=scada;operator;tso;a\n";
        }
    }
}
