package tidewell.settlement.proof;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.segment.StoredSegments;

/** Checks one folder of segments against itself, with no node and no secret. */
public final class ChainAudit {
    /**
     * @param stubs the segments of which only the link is here
     * @param withheld those that lack their owners
     * @param guarantors for each of those whose rows rest on a signature and not on the chain, the key
     */
    public record Result(Chain chain, long first, long stubs, long rows, long withheld, List<String> guarantors) {
        public Link head() {
            return chain.head();
        }
    }

    private ChainAudit() {}

    /**
     * @param excerpt the folder is an export's, and so may start anywhere and have stubs anywhere
     * @throws AuditFailure for the lowest segment that is wrong
     */
    static Result check(SegmentFolder folder, boolean excerpt) throws IOException {
        if (!Files.isDirectory(folder.path())) {
            throw new AuditFailure(folder.path() + " is missing");
        }
        var stored = new StoredSegments(folder);
        long first = excerpt ? stored.first() : 1;
        Optional<String> finding = LongStream.rangeClosed(first, stored.last())
                .parallel()
                .mapToObj(number -> fault(stored, number, first, excerpt))
                .flatMap(Optional::stream)
                .findFirst();
        if (finding.isPresent()) {
            throw new AuditFailure(finding.get());
        }
        long stubs = 0;
        long rows = 0;
        long withheld = 0;
        var guarantors = new ArrayList<String>();
        for (long number = first; number <= stored.last(); number++) {
            Optional<SegmentFile> file = withRows(stored, number);
            if (file.isEmpty()) {
                stubs++;
                continue;
            }
            rows += file.get().link().rows();
            withheld += file.get().withholdsOwners() ? 1 : 0;
            WithoutOwners.guarantor(file.get()).ifPresent(guarantors::add);
        }
        return new Result(stored.chain(), first, stubs, rows, withheld, guarantors);
    }

    private static Optional<SegmentFile> withRows(StoredSegments stored, long number) throws IOException {
        return stored.fileOf(number).filter(file -> !file.isStub());
    }

    private static Optional<String> fault(StoredSegments stored, long number, long first, boolean excerpt) {
        try {
            Link link = stored.link(number);
            Optional<SegmentFile> file = withRows(stored, number);
            if (link.number() != number) {
                throw new DamageException(number, "is reordered: segment " + link.number() + " stands in its place");
            }
            if (number > first && !stored.link(number - 1).hash().equals(link.previous())) {
                throw new DamageException(
                        number - 1, "is altered: it is not the one that segment " + number + " follows");
            }
            if (file.isPresent()) {
                file.get().checkHashes();
            } else if (!excerpt
                    && number > first
                    && withRows(stored, number - 1).isPresent()) {
                // Retention only ever takes the oldest rows.
                throw new DamageException(number, "is missing its rows");
            }
            return Optional.empty();
        } catch (IOException damage) {
            return Optional.of(String.valueOf(damage.getMessage()));
        }
    }

    /** {@code voucher} names who says that the chain had this head. {@code first} is the lowest segment at hand. */
    static void compare(Chain chain, long first, long number, Hash head, String voucher) throws IOException {
        if (number > chain.head().number()) {
            throw new AuditFailure("segment " + (chain.head().number() + 1) + " is missing: " + voucher
                    + " vouches for it. If the checkpoint is newer than this copy, give an older one or copy again");
        }
        if (number < first && number > 0) {
            throw new AuditFailure(voucher + " ends before segment " + first
                    + ", the first here, and so proves nothing: give a later one");
        }
        if (!chain.asOf(number).head().hash().equals(head)) {
            throw altered(number, voucher);
        }
    }

    static AuditFailure altered(long number, String voucher) {
        return new AuditFailure(
                "segment " + number + " or one before it is altered: they are not what " + voucher + " vouches for");
    }
}
