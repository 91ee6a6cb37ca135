package tidewell.settlement.proof;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;

/** Checks a folder of segments against itself and against checkpoints, with no node and no secret. */
public final class ChainAudit {
    /**
     * @param stubs the segments of which only the link is here
     * @param withheld those that lack their owners
     * @param signed those of them whose rows rest on the pool's signature, and not on its chain
     */
    public record Result(Link head, long first, long stubs, long rows, long withheld, long signed) {}

    private ChainAudit() {}

    /**
     * @param kept checked beside the folder's own. Those of other pools are passed over
     * @param excerpt the folder is an export's, and so may start anywhere and have stubs anywhere
     * @throws AuditFailure for the lowest segment that is wrong
     */
    public static Result check(SegmentFolder folder, List<Checkpoint> kept, boolean excerpt) throws IOException {
        if (!Files.isDirectory(folder.path())) {
            throw new AuditFailure(folder.path() + " is missing");
        }
        var checkpoints = new ArrayList<>(kept);
        Path own = folder.path().resolve(Checkpoint.FILE);
        if (excerpt || Files.exists(own)) {
            checkpoints.add(Checkpoint.read(own));
        }
        var numbers = folder.numbers();
        long first = excerpt && numbers.getCount() > 0 ? numbers.getMin() : 1;
        long last = Math.max(1, numbers.getMax());
        Optional<String> finding = LongStream.rangeClosed(first, last)
                .parallel()
                .mapToObj(number -> fault(folder, number, first, excerpt))
                .flatMap(Optional::stream)
                .findFirst();
        if (finding.isPresent()) {
            throw new AuditFailure(finding.get());
        }
        Chain chain = Chain.in(folder);
        for (Checkpoint checkpoint : checkpoints) {
            if (checkpoint.pool().equals(chain.head().pool()) || !checkpoint.isSignedByItsKey()) {
                compare(chain, first, checkpoint);
            }
        }
        long stubs = 0;
        long rows = 0;
        long withheld = 0;
        long signed = 0;
        List<String> keys = (kept.stream()
                                .anyMatch(checkpoint ->
                                        checkpoint.pool().equals(chain.head().pool()))
                        ? kept
                        : checkpoints)
                .stream()
                        .filter(checkpoint ->
                                checkpoint.pool().equals(chain.head().pool()))
                        .map(Checkpoint::key)
                        .toList();
        for (long number = first; number <= last; number++) {
            SegmentFile file = folder.open(number);
            stubs += file.isStub() ? 1 : 0;
            rows += file.isStub() ? 0 : file.link().rows();
            withheld += file.withholdsOwners() ? 1 : 0;
            Optional<String> guarantor = WithoutOwners.guarantor(file);
            if (guarantor.isPresent() && !keys.contains(guarantor.get())) {
                throw new AuditFailure(
                        "segment " + number
                                + " lacks its owners, and its rows are signed by a key that is in none of the checkpoints. If the pool was restored, add a --checkpoint from after that");
            }
            signed += guarantor.isPresent() ? 1 : 0;
        }
        return new Result(chain.head(), first, stubs, rows, withheld, signed);
    }

    /** Checks only that the folder ends where the checkpoint does. */
    public static void checkHead(SegmentFolder folder, Checkpoint checkpoint) throws IOException {
        compare(Chain.in(folder), checkpoint.segments(), checkpoint);
    }

    private static Optional<String> fault(SegmentFolder folder, long number, long first, boolean excerpt) {
        try {
            SegmentFile file = folder.open(number);
            if (file.link().number() != number) {
                throw new DamageException(
                        number, "is reordered: segment " + file.link().number() + " stands in its place");
            }
            if (number > first) {
                SegmentFile before = folder.open(number - 1);
                if (!before.link().hash().equals(file.link().previous())) {
                    throw new DamageException(
                            number - 1, "is altered: it is not the one that segment " + number + " follows");
                }
                // Retention only ever takes the oldest rows.
                if (file.isStub() && !before.isStub() && !excerpt) {
                    throw new DamageException(number, "is missing its rows");
                }
            }
            file.checkHashes();
            return Optional.empty();
        } catch (IOException damage) {
            return Optional.of(String.valueOf(damage.getMessage()));
        }
    }

    private static void compare(Chain chain, long first, Checkpoint checkpoint) throws IOException {
        long number = checkpoint.segments();
        String name = "the checkpoint of " + number + " segments";
        if (!checkpoint.isSignedByItsKey()) {
            throw new AuditFailure(name + " is altered: its signature is wrong");
        }
        if (number > chain.head().number()) {
            throw new AuditFailure("segment " + (chain.head().number() + 1) + " is missing: " + name
                    + " vouches for it. If the checkpoint is newer than this copy, give an older one or copy again");
        }
        if (number < first && number > 0) {
            throw new AuditFailure(name + " ends before segment " + first
                    + ", the first here, and so proves nothing: give a later one");
        }
        Chain signed = chain.asOf(number);
        if (!signed.head().hash().equals(checkpoint.head())
                || (first == 1 && !signed.tree().root().equals(checkpoint.tree()))) {
            throw new AuditFailure(
                    "segment " + number + " or one before it is altered: they are not what " + name + " vouches for");
        }
    }
}
