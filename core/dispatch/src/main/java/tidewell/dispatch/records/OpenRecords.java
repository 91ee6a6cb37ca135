package tidewell.dispatch.records;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidewell.dispatch.state.RowPrefetch;
import tidewell.protocol.Commanding;
import tidewell.protocol.RecordRow;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;

/**
 * Each unit's open record as it was last reported, which stands in for the one that a reboot has lost. It is then put
 * among the unit's records until it is stored, as if the unit repeated it. Every replica keeps them, so a change of
 * leader loses none.
 *
 * <p>One stands in only where the unit's list shows that it has no closed one, or has one from a note that is older. If
 * the closed one comes after all, it is stored too, and takes its place.
 */
public final class OpenRecords {
    /** By then a boot that lives has closed the record itself, so the other's report was no straggler. */
    public static final long PATIENCE_MILLIS = Commanding.LONGEST_HOLD_MILLIS + 5_000;

    /** More reboots than this, with no record stored between them, lose the later ones. */
    private static final int MAX_LOST_OF_A_UNIT = 16;

    // A unit's row. An object for each report would outlive the young generation.
    private static final int BOOT_ID = 0;
    private static final int HEARD_MILLIS = 1;
    private static final int STAMP = 2;
    private static final int START_CLOCK_MILLIS = 3;
    private static final int WATTS_AND_MILLIS = 4;
    private static final int UP_AND_DOWN = 5;
    private static final int FALL_UP_AND_DOWN = 6;
    private static final int DOUBT_AND_FLAGS = 7;
    private static final int COLUMNS = 8;

    private static final int FIRST_SINCE_BOOT = 1;
    private static final int BRIDGED = 2;
    private static final int HAS_DOUBT = 4;
    private static final int OWN_FLAG_BITS = 3;

    public interface Past {
        /** The record is stored, or it is a former maker's, of whose records the unit's list shows nothing. */
        boolean has(int slot, long stamp);
    }

    private record Lost(long bootId, long heardMillis, DeliveryRecord record) {}

    private final Past past;
    private final Map<Integer, List<Lost>> lostBySlot = new HashMap<>();
    private long[] rows = {};

    public OpenRecords(Past past) {
        this.past = past;
    }

    public void grow(int units) {
        rows = Arrays.copyOf(rows, units * COLUMNS);
    }

    public void fetch(RowPrefetch units) {
        units.fetch(rows, COLUMNS);
    }

    /** Takes each unit's reports in order, and gives each with the records that the unit has lost among its own. */
    public ReportRow withLost(ReportRow report, long heardMillis) {
        int slot = report.getSlot();
        int row = slot * COLUMNS;
        if (rows[row + STAMP] != Stamp.NONE && rows[row + BOOT_ID] != report.getBootId()) {
            List<Lost> lost = lostBySlot.computeIfAbsent(slot, _ -> new ArrayList<>());
            if (lost.size() < MAX_LOST_OF_A_UNIT) {
                lost.add(new Lost(rows[row + BOOT_ID], rows[row + HEARD_MILLIS], cutShort(row)));
            }
            rows[row + STAMP] = Stamp.NONE;
        }
        if (report.getOpenRecord().hasCounters()) {
            keep(row, report, heardMillis);
        } else {
            // The boot that has the row still lives, so the patience begins anew.
            rows[row + HEARD_MILLIS] = heardMillis;
        }
        List<Lost> lost = lostBySlot.isEmpty() ? null : lostBySlot.get(slot);
        if (lost == null) {
            return report;
        }
        var records = new ArrayList<>(report.toRecords());
        lost.removeIf(each -> isAccountedFor(each.record(), report, records));
        if (lost.isEmpty()) {
            lostBySlot.remove(slot);
            return report;
        }
        for (Lost each : lost) {
            if (records.removeIf(record -> isOlderNote(record, each.record()))
                    || isShownLost(each, report, heardMillis)) {
                records.add(each.record());
            }
        }
        records.sort(Comparator.comparingLong(OpenRecords::stampOf));
        return report.withRecords(records);
    }

    private boolean isAccountedFor(DeliveryRecord heard, ReportRow report, List<DeliveryRecord> listed) {
        long stamp = stampOf(heard);
        return past.has(report.getSlot(), stamp)
                || stamp == report.getOpenRecord().stamp()
                || listed.stream().anyMatch(record -> stampOf(record) == stamp && !isOlderNote(record, heard));
    }

    /** A unit whose flash is slow or failing reports more than it can note. */
    private static boolean isOlderNote(DeliveryRecord record, DeliveryRecord heard) {
        return stampOf(record) == stampOf(heard)
                && record.getCounters().getCutShort()
                && record.getInForceMs() < heard.getInForceMs();
    }

    private static boolean isShownLost(Lost lost, ReportRow report, long heardMillis) {
        int listed = report.getRecordsCount();
        boolean passedOver = listed > 0 && report.newestRecordStamp() > stampOf(lost.record());
        boolean listsAll = report.hasRecordsHeld() && report.getRecordsHeld() == listed;
        // Commands rise across reboots too, so a boot that is under an older one came before.
        long openStamp = report.getOpenRecord().stamp();
        boolean straggler = openStamp != Stamp.NONE && openStamp < stampOf(lost.record());
        return passedOver
                || (listsAll
                        && !straggler
                        && report.getBootId() != lost.bootId()
                        && heardMillis - lost.heardMillis() >= PATIENCE_MILLIS);
    }

    private void keep(int row, ReportRow report, long heardMillis) {
        RecordRow open = report.getOpenRecord();
        rows[row + BOOT_ID] = report.getBootId();
        rows[row + HEARD_MILLIS] = heardMillis;
        rows[row + STAMP] = open.stamp();
        rows[row + START_CLOCK_MILLIS] = open.getStartClockMs();
        rows[row + WATTS_AND_MILLIS] = pair(open.getDeliveredW(), open.getInForceMs());
        rows[row + UP_AND_DOWN] = pair(open.getUpJ(), open.getDownJ());
        rows[row + FALL_UP_AND_DOWN] = pair(open.getFallUpJ(), open.getFallDownJ());
        rows[row + DOUBT_AND_FLAGS] = pair(
                open.getDoubtJ(),
                (open.getFirstSinceBoot() ? FIRST_SINCE_BOOT : 0)
                        | (open.getBridged() ? BRIDGED : 0)
                        | (open.hasDoubtJ() ? HAS_DOUBT : 0)
                        | open.getFlags() << OWN_FLAG_BITS);
    }

    private DeliveryRecord cutShort(int row) {
        long flags = rows[row + DOUBT_AND_FLAGS];
        Counters.Builder counters = Counters.newBuilder();
        if ((flags & HAS_DOUBT) != 0) {
            counters.setDoubtJ(first(flags));
        }
        return DeliveryRecord.newBuilder()
                .setEpoch(Stamp.epoch(rows[row + STAMP]))
                .setRevision(Stamp.revision(rows[row + STAMP]))
                .setDeliveredW(first(rows[row + WATTS_AND_MILLIS]))
                .setInForceMs((int) rows[row + WATTS_AND_MILLIS])
                .setFirstSinceBoot((flags & FIRST_SINCE_BOOT) != 0)
                .setCounters(counters.setStartClockMs(rows[row + START_CLOCK_MILLIS])
                        .setUpJ(first(rows[row + UP_AND_DOWN]))
                        .setDownJ((int) rows[row + UP_AND_DOWN])
                        .setFallUpJ(first(rows[row + FALL_UP_AND_DOWN]))
                        .setFallDownJ((int) rows[row + FALL_UP_AND_DOWN])
                        .setBridged((flags & BRIDGED) != 0)
                        .setFlags((int) flags >>> OWN_FLAG_BITS)
                        .setCutShort(true)
                        .setAsLastHeard(true))
                .build();
    }

    private static long pair(int first, int second) {
        return (long) first << Integer.SIZE | Integer.toUnsignedLong(second);
    }

    private static int first(long pair) {
        return (int) (pair >> Integer.SIZE);
    }

    private static long stampOf(DeliveryRecord record) {
        return Stamp.of(record.getEpoch(), record.getRevision());
    }
}
