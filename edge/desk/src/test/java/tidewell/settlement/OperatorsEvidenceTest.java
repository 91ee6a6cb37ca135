package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.settlement.proof.WithoutOwners;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Draft;
import tidewell.settlement.segment.MerkleTree;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.segment.SegmentHasher;
import tidewell.settlement.segment.Signatures;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.Withholding;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** A grid operator checks every row, and reads no owner. The pool's first segments are those of 0.3.0. */
@Tag("slow")
class OperatorsEvidenceTest {
    @TempDir
    Path root;

    private Replicas replicas;
    private Desk desk;
    private String asOperator;
    private Path kept;

    @BeforeEach
    void upgradeAPool() throws IOException {
        replicas = new Replicas(root, NothingIsLostTest.SHORT);
        var pool = new FlakyPool(replicas, 12, 1);
        replicas.cutsFormatOne = true;
        pool.run(30);
        replicas.cutsFormatOne = false;
        pool.run(30);
        var authority = Authority.create(root.resolve("pki"));
        desk = new Desk(replicas, Credentials.load(authority.issue(Identity.node(2), List.of("127.0.0.1"))));
        asOperator = "--tls=" + authority.issue(new Identity(Role.OPERATOR, "tso", Set.of("p01")), List.of());
        kept = root.resolve("kept.txt");
        desk.run("checkpoint", "--pool=p01", "--out", kept, asOperator);
        desk.run("export", "--pool=p01", "--out", root.resolve("export"), asOperator);
    }

    @AfterEach
    void closeDesk() {
        desk.close();
    }

    @Test
    void noReadNamesAnOwner() throws IOException {
        Path out = root.resolve("answer");
        for (String what : List.of("commands", "unreported", "statement")) {
            assertThat(desk.run("query", what, "--pool=p01", "--day=2027-01-15", "--out", out, asOperator)
                            .status())
                    .isZero();
            assertThat(out).content().contains("p01,").doesNotContainPattern("owner[0-9]");
        }
        assertThat(root.resolve("export/settlement.csv"))
                .content()
                .contains(",u11,")
                .doesNotContainPattern("owner[0-9]");
        for (long number = 1; number <= evidence().highest(); number++) {
            assertThat(evidence().open(number).names(0).toString())
                    .contains("u11")
                    .doesNotContain("owner");
        }
        assertThat(List.of(
                        desk.run("query", "owners", "--pool=p01", "--day=2027-01-15", asOperator),
                        desk.run("prove", "--pool=p01", "--unit=u1", asOperator),
                        desk.run("backup", root.resolve("backup"), asOperator)))
                .allMatch(run -> run.status() != 0 && run.text().contains("viewer or admin"));
    }

    @Test
    void itCannotConfirmARightGuessOfTheOwners() throws IOException {
        assertThat(confirmsARightGuess(evidence().highest())).isFalse();
    }

    /** A stated limit: that segment's hashes have no secret, and checkpoints vouch for them as they are. */
    @Test
    void butItCanInASegmentOfAnEarlierRelease() throws IOException {
        assertThat(confirmsARightGuess(1)).isTrue();
    }

    private boolean confirmsARightGuess(long number) throws IOException {
        SegmentFile given = evidence().open(number);
        Names guess = given.names(0).toBuilder()
                .addAllOwners(replicas.folder(0).open(number).names(0).getOwnersList())
                .build();
        var filledIn =
                new Draft(given.contents(), given.revisions(), given.evidence(), _ -> guess, List.of(given.block(0)));

        return new MerkleTree(new SegmentHasher(filledIn).digests().leaves())
                .root()
                .equals(given.link().units());
    }

    @Test
    void itsExportVerifies() {
        Desk.Run run = verify();
        assertThat(run.text())
                .contains(
                        "ok settlement.csv",
                        "leave out the owners",
                        "the rows of 4 of those",
                        "your checkpoint vouches");
        assertThat(run.status()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, signed by a key that is in none of the checkpoints", "5, rows do not match their hash"})
    void aChangedRowIsFoundEvenIfTheForgerSignsIt(long number, String finding) throws IOException {
        SegmentFile file = replicas.folder(0).open(number);
        Block block = file.block(0);
        block.setpointWatts()[5]++;
        Names names = file.names(0);
        var forged = new Draft(file.contents(), file.revisions(), file.evidence(), _ -> names, List.of(block));
        ByteString rows = new SegmentHasher(forged).digests().rows();
        Withholding word = WithoutOwners.signed(file.link(), rows, Signatures.newKey());
        evidence()
                .write(
                        number,
                        new SegmentFile(ByteString.copyFrom(SegmentFile.encode(file.link(), forged)), number)
                                .withoutOwners(word));

        assertThat(verify().text()).contains("FAILED", finding);
    }

    private SegmentFolder evidence() {
        return new SegmentFolder(root.resolve("export/evidence"));
    }

    private Desk.Run verify() {
        return Desk.offline("verify", root.resolve("export"), "--checkpoint", kept);
    }
}
