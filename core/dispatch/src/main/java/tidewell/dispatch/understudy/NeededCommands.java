package tidewell.dispatch.understudy;

import java.util.Arrays;
import java.util.List;
import tidewell.protocol.log.Setpoints;

/** Which commands bear on the time of their units' {@link RecentReports}. A successor has no time to spare for the rest. */
final class NeededCommands {

    /** A command may end a fence window later than it was meant to, and a reading shows a time before its report. */
    private static final int BEARS_MILLIS = 5_000;

    private final long nowMillis;

    // These count from now. A unit that is not heard, or whose maker counts its changes, needs all its commands.
    private final int[] neededFromMillis;
    private final int[] lastLoadEndMillis;
    private final int[] lastCommandMillis;

    NeededCommands(RecentReports reports, List<Script.Line> lines, long nowMillis) {
        this.nowMillis = nowMillis;
        neededFromMillis = new int[reports.slots()];
        Arrays.fill(neededFromMillis, Integer.MIN_VALUE);
        lastLoadEndMillis = neededFromMillis.clone();
        lastCommandMillis = neededFromMillis.clone();
        var reader = reports.new Reader();
        for (var report = reader.next(); report != null; report.advance(), report = reader.next()) {
            if (neededFromMillis[report.slot()] == Integer.MIN_VALUE) {
                neededFromMillis[report.slot()] = fromNow(report.heardMillis() - BEARS_MILLIS);
            }
        }
        lines.forEach(line -> note(line.cue()));
    }

    private void note(Cue cue) {
        if (cue instanceof Cue.Enrolled enrolled) {
            enrolled.changed().stream()
                    .filter(unit -> unit.getCommandGapMs() != 0)
                    .forEach(unit -> neededFromMillis[unit.getSlot()] = Integer.MIN_VALUE);
        } else if (cue instanceof Cue.Commanded revision) {
            Setpoints setpoints = revision.setpoints();
            long atMillis = revision.atMillis();
            for (int i = 0; i < setpoints.getSlotsCount(); i++) {
                int slot = setpoints.getSlots(i);
                lastCommandMillis[slot] = fromNow(atMillis);
                if (setpoints.getWatts(i) != 0) {
                    lastLoadEndMillis[slot] =
                            Math.max(lastLoadEndMillis[slot], fromNow(atMillis + setpoints.getHoldMs(i)));
                }
            }
        }
    }

    /** Before its first reading a unit counts as anything until its last load has ended, so that load always stays. */
    Cue.Commanded of(Cue.Commanded revision) {
        Setpoints all = revision.setpoints();
        int leftMillis = fromNow(revision.atMillis());
        if (leftMillis >= -BEARS_MILLIS) {
            return revision;
        }
        var kept = Setpoints.newBuilder().setFenceMs(all.getFenceMs());
        for (int i = 0; i < all.getSlotsCount(); i++) {
            int slot = all.getSlots(i);
            int endMillis = fromNow(revision.atMillis() + all.getHoldMs(i));
            if (endMillis >= neededFromMillis[slot]
                    || endMillis == lastLoadEndMillis[slot]
                    || leftMillis == lastCommandMillis[slot]) {
                kept.addSlots(slot).addWatts(all.getWatts(i)).addHoldMs(all.getHoldMs(i));
            }
        }
        return new Cue.Commanded(revision.stamp(), kept.build(), revision.atMillis());
    }

    private int fromNow(long millis) {
        return Math.clamp(millis - nowMillis, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
}
