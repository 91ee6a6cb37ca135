package tidewell.cli.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tidewell.protocol.Stamp;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Draft;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.MerkleTree;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.segment.SegmentHasher;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.Evidence;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.RollCall;
import tidewell.settlement.wire.SigningKey;

/**
 * Makes a long record for timing: one simulated quarter-hour of real units, sealed again and again at later times. The
 * arguments are a folder that keeps that quarter-hour, the units, a new archive, the number of copies, and the
 * quarter-hours from each to the next. The command is in journal/decisions/one-reading-of-a-day.md.
 */
public final class RepeatedQuarters {
    private static final int MINUTES = 15;
    private static final long EPOCHS = 1_000;
    private static final String POOL = "p01";

    private record Copy(Link link, Draft draft) {}

    private RepeatedQuarters() {}

    public static void main(String[] arguments) throws IOException, GeneralSecurityException {
        Path kept = Path.of(arguments[0]);
        if (!Files.exists(kept)) {
            Scenario scenario = Recipe.parse(
                            "{pools: 1, seed: 7, hardware: real, duration_s: 840, units: " + arguments[1] + "}")
                    .generate();
            var _ = new VirtualPool(scenario, scenario.pools().getFirst(), kept).run();
        }
        Chain quarter = Chain.in(new SegmentFolder(kept.resolve(POOL)));
        var drafts = new ArrayList<Copy>();
        for (long number = 1; number <= quarter.head().number(); number++) {
            drafts.add(decoded(quarter.open(number)));
        }
        var folder = new SegmentFolder(Path.of(arguments[2], POOL));
        Link head = Link.origin(POOL);
        for (int copy = 0; copy < Integer.parseInt(arguments[3]); copy++) {
            head = append(drafts, copy * Integer.parseInt(arguments[4]), head, folder);
        }
        var pair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
        var key = SigningKey.newBuilder()
                .setPublicKey(ByteString.copyFrom(pair.getPublic().getEncoded()))
                .setPrivateKey(ByteString.copyFrom(pair.getPrivate().getEncoded()));
        folder.write(
                Checkpoint.FILE,
                Checkpoint.sign(Chain.in(folder), List.of(), key.build()).text().getBytes(US_ASCII));
        System.out.printf(
                "%,d rows in each quarter-hour, and %,d segments%n",
                drafts.stream().mapToLong(copy -> copy.link().rows()).sum(), head.number());
    }

    private static Copy decoded(SegmentFile file) throws IOException {
        var names = new ArrayList<Names>();
        var blocks = new ArrayList<Block>();
        for (int block = 0; block < file.blocks(); block++) {
            names.add(file.names(block));
            blocks.add(file.block(block));
        }
        return new Copy(file.link(), new Draft(file.contents(), file.revisions(), file.evidence(), names::get, blocks));
    }

    private static Link append(List<Copy> drafts, int later, Link before, SegmentFolder folder) {
        List<Copy> moved =
                drafts.parallelStream().map(copy -> moved(copy, later)).toList();
        var links = new ArrayList<>(List.of(before));
        for (Copy copy : moved) {
            Link last = links.getLast();
            Link link = copy.link();
            links.add(new Link(
                    POOL,
                    last.number() + 1,
                    last.hash(),
                    last.throughStamp(),
                    link.throughStamp(),
                    link.reachStamp(),
                    link.firstMicros(),
                    link.lastMicros(),
                    link.rows(),
                    link.contents(),
                    link.units()));
        }
        IntStream.range(0, moved.size()).parallel().forEach(i -> {
            try {
                Link link = links.get(i + 1);
                Files.createDirectories(folder.path());
                Files.write(
                        folder.file(link.number()),
                        SegmentFile.encode(link, moved.get(i).draft()));
            } catch (IOException problem) {
                throw new UncheckedIOException(problem);
            }
        });
        return links.getLast();
    }

    private static Copy moved(Copy copy, int later) {
        try {
            Draft draft = copy.draft();
            var contents = (Contents) moved(draft.contents(), later);
            var evidence = ((Evidence) moved(draft.evidence(), later)).toBuilder();
            for (int i = 0; i < evidence.getRollCallsCount(); i++) {
                evidence.setRollCalls(
                        i,
                        moved(RollCall.parseFrom(evidence.getRollCalls(i)), later)
                                .toByteString());
            }
            var plain = new Draft(
                    contents, Revisions.of(contents.getRevisionsList()), evidence.build(), draft.names(), draft.rows());
            var digests = new SegmentHasher(plain).digests();
            Draft whole = plain.with(
                    contents.toBuilder().setRowsHash(digests.rows()).build(),
                    block -> draft.names(block).toBuilder()
                            .setRoot(rootOf(digests.leaves(), block))
                            .build());
            Link link = copy.link();
            long stamps = Stamp.of(later * EPOCHS, 0);
            long micros = (long) later * MINUTES * 60_000_000L;
            return new Copy(
                    new Link(
                            POOL,
                            0,
                            link.previous(),
                            0,
                            link.throughStamp() + stamps,
                            link.reachStamp() > link.throughStamp() ? Long.MAX_VALUE : link.reachStamp() + stamps,
                            link.firstMicros() + micros,
                            link.lastMicros() + micros,
                            link.rows(),
                            new SegmentHasher(whole).contents(),
                            new MerkleTree(digests.leaves()).root()),
                    whole);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private static ByteString rootOf(List<Hash> leaves, int block) {
        int end = Math.min(leaves.size(), (block + 1) * Block.MAX_UNITS);
        return new MerkleTree(leaves.subList(block * Block.MAX_UNITS, end))
                .root()
                .toByteString();
    }

    private static Message moved(Message message, int later) {
        Message.Builder copy = message.toBuilder();
        message.getAllFields().forEach((field, value) -> {
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE || step(field) > 0) {
                copy.setField(
                        field,
                        value instanceof List<?> all
                                ? all.stream()
                                        .map(each -> moved(field, each, later))
                                        .toList()
                                : moved(field, value, later));
            }
        });
        return copy.build();
    }

    private static Object moved(FieldDescriptor field, Object value, int later) {
        return value instanceof Message inner ? moved(inner, later) : (Object) ((Long) value + later * step(field));
    }

    /** By how much a quarter-hour raises the field. */
    private static long step(FieldDescriptor field) {
        return switch (field.getName()) {
            case "epoch", "seq" -> EPOCHS;
            case "stamps" -> Stamp.of(EPOCHS, 0);
            case "minute" -> MINUTES;
            default -> field.getName().endsWith("_us") ? MINUTES * 60_000_000L : 0;
        };
    }
}
