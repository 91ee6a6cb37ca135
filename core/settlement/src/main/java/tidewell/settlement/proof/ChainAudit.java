package tidewell.settlement.proof;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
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

    /** What a folder must hold. */
    public sealed interface Scope {
        /** A node's: all from the first, and retention only ever takes the oldest rows. */
        record Archive() implements Scope {}

        /** An export's, which may start anywhere and have stubs anywhere. */
        record Excerpt() implements Scope {}

        /** A backup's: what its list says of each log. */
        record Listed(Function<String, Extent> extents) implements Scope {}
    }

    private interface StubRule {
        boolean test(long number) throws IOException;
    }

    private ChainAudit() {}

    /** @throws AuditFailure for the lowest segment that is wrong */
    static Result check(SegmentFolder folder, Scope scope) throws IOException {
        if (!Files.isDirectory(folder.path())) {
            throw new AuditFailure(folder.path() + " is missing");
        }
        var stored = new StoredSegments(folder);
        long first = scope instanceof Scope.Excerpt ? stored.first() : 1;
        Optional<Extent> listed = scope instanceof Scope.Listed(var extents)
                ? Optional.of(extents.apply(
                        folder.path().toAbsolutePath().normalize().getFileName().toString()))
                : Optional.empty();
        long last = Math.max(1, listed.map(Extent::segments).orElse(stored.last()));
        StubRule mayBeStub = number -> listed.isPresent()
                ? listed.get().cameAsStub(number)
                : scope instanceof Scope.Excerpt
                        || number == first
                        || withRows(stored, number - 1).isEmpty();
        Optional<String> finding = LongStream.rangeClosed(first, last)
                .parallel()
                .mapToObj(number -> fault(stored, number, first, mayBeStub))
                .flatMap(Optional::stream)
                .findFirst();
        if (finding.isPresent()) {
            throw new AuditFailure(finding.get());
        }
        long stubs = 0;
        long rows = 0;
        long withheld = 0;
        var guarantors = new ArrayList<String>();
        for (long number = first; number <= last; number++) {
            Optional<SegmentFile> file = withRows(stored, number);
            if (file.isEmpty()) {
                stubs++;
                continue;
            }
            rows += file.get().link().rows();
            withheld += file.get().withholdsOwners() ? 1 : 0;
            WithoutOwners.guarantor(file.get()).ifPresent(guarantors::add);
        }
        Chain chain = stored.chain().asOf(last);
        if (listed.isPresent()
                && !chain.head().hash().toString().equals(listed.get().head())) {
            throw altered(last, "the backup's list");
        }
        return new Result(chain, first, stubs, rows, withheld, guarantors);
    }

    private static Optional<SegmentFile> withRows(StoredSegments stored, long number) throws IOException {
        return stored.fileOf(number).filter(file -> !file.isStub());
    }

    private static Optional<String> fault(StoredSegments stored, long number, long first, StubRule mayBeStub) {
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
            } else if (!mayBeStub.test(number)) {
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
