package tidewell.settlement.proof;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.SegmentFolder;

/**
 * What a backup says that it holds of one log. Segments beyond are from an update that was cut short.
 *
 * @param head the hash of the last segment
 * @param stubs the segments that had lost their rows to retention before they were copied
 */
public record Extent(long segments, String head, List<Run> stubs) {
    public static final Extent NOTHING = new Extent(0, Hash.ZERO.toString(), List.of());

    /** With both ends. */
    public record Run(long first, long last) {}

    /** With the folder's further segments, up to this one. */
    public Extent through(SegmentFolder folder, long last) throws IOException {
        if (last <= segments) {
            return this;
        }
        var runs = new ArrayList<>(stubs);
        for (long number = segments + 1; number <= last; number++) {
            if (folder.open(number).isStub()) {
                boolean goesOn = !runs.isEmpty() && runs.getLast().last() == number - 1;
                runs.add(new Run(goesOn ? runs.removeLast().first() : number, number));
            }
        }
        return new Extent(last, folder.open(last).link().hash().toString(), runs);
    }

    public boolean cameAsStub(long number) {
        return stubs.stream().anyMatch(run -> number >= run.first() && number <= run.last());
    }
}
