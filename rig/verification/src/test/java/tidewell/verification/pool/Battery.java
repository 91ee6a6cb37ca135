package tidewell.verification.pool;

import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import tidewell.agent.Inverter;
import tidewell.protocol.unit.Report;
import tidewell.verification.world.Timeline;

/** A battery with a dead time and a meter, and no other physics: the promises do not rest on any. */
public final class Battery implements Inverter {
    public static final int RATED_WATTS = 10_000;

    static final long DEAD_MILLIS = 200;

    private final Timeline timeline;
    private final Meter meter;
    private final NavigableMap<Long, Integer> wattsFromMillis = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));
    private final boolean flickers;
    private final LongConsumer powerChanged;
    private boolean linkLost;
    private OptionalInt ownWatts = OptionalInt.empty();
    private int standbyWatts;
    private int toldWatts;
    private int watts;
    private long sinceMicros;
    private double joules;
    private int trips;
    private int readings;
    private int revertMillis;
    private int writes;

    /** @param flickers its last digit does, as a real meter's. A unit whose meter stands still gets no keep-alives. */
    public Battery(Timeline timeline, Meter meter, boolean flickers, LongConsumer powerChanged) {
        this.meter = meter;
        this.flickers = flickers;
        this.timeline = timeline;
        this.powerChanged = powerChanged;
    }

    /** Its own timer ends a setpoint so long after the last write. */
    public void revertAfter(int millis) {
        revertMillis = millis;
    }

    public void trip() {
        trips++;
        toldWatts = 0;
        deliver(goalWatts());
    }

    /** Its agent cannot reach it, and it goes on as it was. */
    void loseItsLink() {
        linkLost = true;
    }

    void giveOwnPower(int anyWatts) {
        ownWatts = OptionalInt.of(anyWatts);
        deliver(goalWatts());
    }

    void drawAtRest(int drawnWatts) {
        standbyWatts = drawnWatts;
        deliver(goalWatts());
    }

    void mend() {
        linkLost = false;
        ownWatts = OptionalInt.empty();
        standbyWatts = 0;
        if (watts != goalWatts()) {
            deliver(goalWatts());
        }
    }

    private int goalWatts() {
        return ownWatts.orElse(toldWatts == 0 ? -standbyWatts : toldWatts);
    }

    private void requireLink() {
        if (linkLost) {
            throw new IllegalStateException("the inverter does not answer");
        }
    }

    @Override
    public void steer(int setpointWatts) {
        requireLink();
        int write = ++writes;
        if (revertMillis > 0 && setpointWatts != 0) {
            timeline.after(revertMillis, () -> {
                if (writes == write) {
                    follow(0);
                }
            });
        }
        follow(setpointWatts);
    }

    private void follow(int setpointWatts) {
        int tripsBefore = trips;
        timeline.after(DEAD_MILLIS, () -> {
            if (trips == tripsBefore) {
                toldWatts = Math.clamp(setpointWatts, -RATED_WATTS, RATED_WATTS);
                deliver(goalWatts());
            }
        });
    }

    @Override
    public int revertMillis() {
        return revertMillis;
    }

    @Override
    public double deliveredJoules() {
        requireLink();
        return joulesSoFar();
    }

    private double joulesSoFar() {
        return joules + watts * ((timeline.nowMicros() - sinceMicros) / 1e6);
    }

    @Override
    public void read(Report.Builder report) {
        report.setDeliveredW(meterWatts().orElseGet(() -> watts + (flickers && watts != 0 ? readings++ % 2 : 0)))
                .setBaselineW(0)
                .setChargePct(50)
                .setDischargeLimitW(RATED_WATTS)
                .setChargeLimitW(RATED_WATTS);
    }

    @Override
    public OptionalInt meterWatts() {
        requireLink();
        return meter.equals(Meter.EXACT)
                ? OptionalInt.empty()
                : OptionalInt.of(meter.shows(wattsFromMillis, timeline.nowMillis()));
    }

    private void deliver(int nextWatts) {
        joules = joulesSoFar();
        sinceMicros = timeline.nowMicros();
        powerChanged.accept(nextWatts - watts);
        watts = nextWatts;
        wattsFromMillis.put(timeline.nowMillis(), watts);
    }
}
