package tidewell.desk.fleet;

import java.io.Reader;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import tidewell.common.Headings;
import tidewell.common.Table;

/**
 * A table as it was sent, and what its sender said of it.
 *
 * @param source what messages call it
 * @param ignored the headings of columns that are to be passed over
 * @param zone for times without an offset
 */
record Sheet(String source, Reader text, List<String> ignored, Optional<ZoneId> zone) {
    /** Any other column may say something that would not be done, such as when a suspension is to begin. */
    void checkColumns(Table row, List<String> known) {
        Headings.refuseUnread(
                row,
                known,
                ignored,
                names -> "If it is to have no effect, say so: --ignore %s, or ?ignore=%s".formatted(names, names));
    }
}
