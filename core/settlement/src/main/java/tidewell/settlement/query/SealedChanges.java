package tidewell.settlement.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidewell.protocol.log.Change;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.wire.Changes;

/** The catalog keeps a change until the next one comes, so a blank log may be given one that its backup has. */
public final class SealedChanges {
    private SealedChanges() {}

    /** The versions of those that the chain has. Another catalog counts versions anew, so the time of asking must agree too. */
    public static List<Long> among(List<Change> taken, Chain chain) throws IOException {
        var versions = new ArrayList<Long>();
        if (taken.isEmpty()) {
            return versions;
        }
        long askedMicros = taken.stream().mapToLong(Change::getAskedUs).min().orElseThrow();
        var since =
                new ChangeScan(new LogRecord(chain, Optional.empty()), Selection.period(askedMicros, Long.MAX_VALUE));
        for (long number : since.segments()) {
            SegmentFile file = chain.open(number);
            if (!file.isStub()) {
                Changes.parseFrom(file.notes().getChanges()).getChangesList().stream()
                        .filter(listed -> taken.stream()
                                .anyMatch(change -> change.getVersion() == listed.getVersion()
                                        && change.getAskedUs() == listed.getAskedUs()))
                        .forEach(listed -> versions.add(listed.getVersion()));
            }
        }
        return versions;
    }
}
