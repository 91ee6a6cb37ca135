package tidewell.desk.record.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import tidewell.common.DraftFile;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.proof.Extent;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;

/** Reads all that a backup lists of one log, and fetches again each segment that is not what the list vouches for. */
final class BackupRepair {
    /** @param lost the segments whose rows the cluster no longer has */
    record Result(String log, SortedSet<Long> mended, SortedSet<Long> lost) {
        List<String> notes() {
            return mended.stream()
                    .map(number -> "segment " + number + " of " + log + " was damaged, and has been fetched again")
                    .toList();
        }

        Optional<String> problem() {
            return lost.isEmpty()
                    ? Optional.empty()
                    : Optional.of("segment " + lost.first() + " of " + log
                            + (lost.size() > 1 ? ", like " + (lost.size() - 1) + " more," : "")
                            + " is damaged here, and retention has deleted its rows from the cluster: take "
                            + SegmentFolder.fileName(lost.first()) + " from an earlier copy, or name a new folder");
        }
    }

    private BackupRepair() {}

    /** Each segment names the hash of the one before it, so going back from the listed head blames just the wrong ones. */
    static Result of(RemotePool remote, SegmentFolder folder, String log, Extent listed) throws IOException {
        var result = new Result(log, new TreeSet<>(), new TreeSet<>());
        var links = new ArrayList<>(LongStream.rangeClosed(1, listed.segments())
                .parallel()
                .mapToObj(number -> linkIfSound(folder, number, listed))
                .toList());
        String hash = listed.head();
        for (long number = listed.segments(); number > 0; number--) {
            Link link = links.removeLast().orElse(null);
            if (link == null || !link.hash().toString().equals(hash)) {
                SegmentFile fetched = remote.segment(log, number);
                link = fetched.link();
                if (!link.hash().toString().equals(hash)) {
                    throw new AuditFailure("the node's segment " + number + " of " + log + " is not the backup's");
                }
                if (isWhole(fetched, listed)) {
                    store(fetched, folder);
                    result.mended().add(number);
                } else {
                    result.lost().add(number);
                }
            }
            hash = link.previous().toString();
        }
        return result;
    }

    private static Optional<Link> linkIfSound(SegmentFolder folder, long number, Extent listed) {
        try {
            SegmentFile file = folder.open(number);
            return isWhole(file, listed) ? Optional.of(file.link()) : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** @throws IOException if it is altered */
    private static boolean isWhole(SegmentFile file, Extent listed) throws IOException {
        if (file.isStub()) {
            return listed.cameAsStub(file.link().number());
        }
        file.checkHashes();
        return !file.withholdsOwners();
    }

    private static void store(SegmentFile file, SegmentFolder folder) throws IOException {
        try (DraftFile draft = folder.draft("receiving")) {
            file.copyTo(draft.out());
            draft.install(folder.file(file.link().number()));
        }
    }
}
