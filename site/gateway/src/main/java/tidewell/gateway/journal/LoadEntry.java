package tidewell.gateway.journal;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import tidewell.gateway.journal.SharedJournal.Name;

/**
 * What the journal keeps of a battery that may have a load: all that it takes to tell, after a restart, when that has ended.
 *
 * @param unit the last that loaded it
 * @param revertMillis the longest timer of its loads, or 0 if they have ended and only readings may still show them
 * @param baselineWatts from before the first load, or NaN
 * @param offsets of the loads that it may follow
 * @param powers the same with the baseline
 * @param last may be a moment behind after a crash, since no load waits for it
 */
public record LoadEntry(
        Name unit,
        int ratedWatts,
        int revertMillis,
        double baselineWatts,
        boolean guessed,
        Span offsets,
        Span powers,
        Stage stage,
        Last last) {
    /** The power of the last load that was written, and the last that was read before its release. Either may be NaN. */
    public record Last(double writtenWatts, double readWatts) {
        public static final Last UNKNOWN = new Last(Double.NaN, Double.NaN);
    }

    /** The names are stored. */
    public enum Stage {
        LOADED,
        /** The API has taken a release that no load can overtake. */
        RELEASE_TAKEN,
        /** The last reading has shown no load as well, though it is too soon to be sure. */
        RELEASE_SHOWN
    }

    public record Span(int lowWatts, int highWatts) {
        public static Span of(int watts) {
            return new Span(watts, watts);
        }

        public Span with(int watts) {
            return new Span(Math.min(lowWatts, watts), Math.max(highWatts, watts));
        }

        public boolean has(double watts, double marginWatts) {
            return watts >= lowWatts - marginWatts && watts <= highWatts + marginWatts;
        }
    }

    /** A journal of version 1 says no more than that a battery had a load. */
    static LoadEntry unknown(int revertMillis) {
        var any = new Span(Integer.MIN_VALUE, Integer.MAX_VALUE);
        return new LoadEntry(new Name("", ""), 0, revertMillis, Double.NaN, true, any, any, Stage.LOADED, Last.UNKNOWN);
    }

    public LoadEntry with(Span newOffsets, Span newPowers, Stage newStage) {
        return new LoadEntry(
                unit, ratedWatts, revertMillis, baselineWatts, guessed, newOffsets, newPowers, newStage, last);
    }

    public LoadEntry with(Last newLast) {
        return new LoadEntry(unit, ratedWatts, revertMillis, baselineWatts, guessed, offsets, powers, stage, newLast);
    }

    static LoadEntry read(DataInputStream in) throws IOException {
        return new LoadEntry(
                new Name(in.readUTF(), in.readUTF()),
                in.readInt(),
                in.readInt(),
                in.readDouble(),
                in.readBoolean(),
                new Span(in.readInt(), in.readInt()),
                new Span(in.readInt(), in.readInt()),
                Stage.valueOf(in.readUTF()),
                new Last(in.readDouble(), in.readDouble()));
    }

    void write(DataOutputStream out) throws IOException {
        out.writeUTF(unit.pool());
        out.writeUTF(unit.unit());
        out.writeInt(ratedWatts);
        out.writeInt(revertMillis);
        out.writeDouble(baselineWatts);
        out.writeBoolean(guessed);
        for (Span span : new Span[] {offsets, powers}) {
            out.writeInt(span.lowWatts());
            out.writeInt(span.highWatts());
        }
        out.writeUTF(stage.name());
        out.writeDouble(last.writtenWatts());
        out.writeDouble(last.readWatts());
    }
}
