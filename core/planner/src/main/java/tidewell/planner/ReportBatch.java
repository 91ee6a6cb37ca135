package tidewell.planner;

import java.util.List;
import java.util.function.ObjDoubleConsumer;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.UnitPrefetch;
import tidewell.planner.survey.UnitTable;
import tidewell.protocol.ReportRow;
import tidewell.protocol.ReportRows;
import tidewell.protocol.log.Setpoints;

/**
 * Takes reports a few at a time. They come in no order of slots, so each would wait for its unit to be fetched from
 * memory, part after part. Touching a batch of units first lets the processor fetch them side by side.
 */
final class ReportBatch {
    static final int BATCH = 64;

    private final UnitTable table;
    private final ObjDoubleConsumer<ReportRow> reader;
    private final ReportRows reports = new ReportRows();
    private final double[] heardSeconds = new double[BATCH];
    private final UnitPrefetch fetch;
    private int count;

    ReportBatch(List<TrackedUnit> units, UnitTable table, ObjDoubleConsumer<ReportRow> reader) {
        this.table = table;
        this.reader = reader;
        fetch = new UnitPrefetch(units);
    }

    void add(ReportRow report, double atSeconds) {
        if (count == 0) {
            reports.clear();
        }
        reports.add(report);
        heardSeconds[count++] = atSeconds;
        if (count == BATCH) {
            read();
        }
    }

    /** Passes on every waiting report, in order. It comes before anything else that reads or changes a unit. */
    void read() {
        if (count == 0) {
            return;
        }
        int waiting = count;
        count = 0;

        fetch.clear();
        for (int i = 0; i < waiting; i++) {
            want(reports.row(i).getSlot());
        }
        fetch.forReports(heardSeconds[0]);

        for (int i = 0; i < waiting; i++) {
            reader.accept(reports.row(i), heardSeconds[i]);
        }
    }

    /** Touches what a command changes of the units of a run of slots. */
    void fetchCommanded(Setpoints setpoints, int from, int to) {
        fetch.clear();
        for (int i = from; i < to; i++) {
            want(setpoints.getSlots(i));
        }
        fetch.forCommands(i -> setpoints.getWatts(from + i));
    }

    private void want(int slot) {
        fetch.add(slot);
        fetch.keep(table.touch(slot));
    }
}
