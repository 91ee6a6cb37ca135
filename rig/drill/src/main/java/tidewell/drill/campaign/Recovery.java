package tidewell.drill.campaign;

import java.util.List;
import tidewell.common.TableWriter;
import tidewell.common.Words;

/**
 * How one pool came through one incident.
 *
 * @param millis the time that {@link Loss} defines. It is NaN where there is none, and infinite if it never ended.
 * @param missed targets not delivered, from the one in force at the start until the next incident
 */
record Recovery(String run, double atSeconds, String incident, String pool, Loss loss, double millis, long missed) {
    static final List<String> COLUMNS = List.of("run", "at_s", "incident", "pool", "lost", "recovery_ms", "missed");

    enum Loss {
        /** Timed from the fault until a unit's socket reads the first command under a higher token. */
        COORDINATOR,
        /** Only holders of buckets, so there is nothing to time. */
        HOLDER,
        /** A minority, one after the other. Not timed. */
        SEVERAL,
        /** Slow or full disks. Not timed. */
        DISK,
        /** Timed from the majority's return until a target is accepted. */
        MAJORITY
    }

    void writeTo(TableWriter table) {
        table.text(run).number(atSeconds).text(incident).text(pool).text(Words.of(loss));
        (Double.isInfinite(millis) ? table.text("never") : table.number(millis))
                .whole(missed)
                .endRow();
    }
}
