package tidewell.gateway;

import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidewell.agent.Agent;
import tidewell.agent.Inverter;
import tidewell.gateway.api.Api;
import tidewell.gateway.api.MakerFile;
import tidewell.protocol.Commanding;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Report;

/**
 * One battery behind the API, as its agent sees it. A setpoint is only noted, for {@link Requests} to write. Energy is summed
 * from the readings, and what they cannot show between two of them is stated as doubt.
 */
final class CloudBattery implements Inverter {
    private static final double BEYOND_RATING = 1.25;

    /** Of the rating. A battery that gives more at rest does not stand idle. */
    private static final double IDLE_SHARE = 0.04;

    private static final double LEAST_IDLE_WATTS = 200;

    private final Orders orders;
    private final UnitRow row;
    private final MakerFile maker;
    private final LongSupplier clockMillis;
    private final Consumer<String> complaints;

    /** Null behind a quick API. */
    private final @Nullable StaleReadingDoubt stale;

    private Api.@Nullable Reading reading;
    private long askedMillis = Long.MIN_VALUE / 2;
    private double baselineWatts;
    private boolean standsIdle;
    private double deliveredWatts = Double.NaN;
    private double doubtWatts;

    /** The offset in force, and the range of those since the last reading was asked for. */
    private int offsetWatts;

    private int lowestWatts;
    private int highestWatts;

    private long summedMillis;
    private double joules;
    private double doubtJoules;
    private double uncountedUpJoules;
    private double uncountedDownJoules;

    CloudBattery(UnitRow row, MakerFile maker, Orders orders, LongSupplier clockMillis, Consumer<String> complaints) {
        this.row = row;
        this.maker = maker;
        this.orders = orders;
        this.clockMillis = clockMillis;
        this.complaints = complaints;
        stale = maker.isSlow() ? new StaleReadingDoubt(maker) : null;
        standsIdle = maker.settings().ownControl() == MakerFile.OwnControl.NONE;
        checkIdle(maker.read().has("baseline_w") ? 0 : orders.possible.baselineWatts());
        baselineWatts = standsIdle ? 0 : orders.possible.baselineWatts();
        summedMillis = clockMillis.getAsLong();
        doubtUnread((double) orders.possible.unwatchedMillis(summedMillis) / 1_000);
    }

    /** @param requestMillis when it was asked for. An answer that was overtaken by a later one is dropped. */
    void take(Api.Reading next, long requestMillis) {
        if (requestMillis < askedMillis) {
            return;
        }
        long nowMillis = clockMillis.getAsLong();
        sum(nowMillis);
        double powerWatts = plausible(next.powerWatts());
        orders.read(next, requestMillis);
        boolean rests = offsetWatts == 0 && !orders.possible.isOpen();
        boolean stated = maker.read().has("baseline_w");
        if (stated) {
            baselineWatts = plausible(next.baselineWatts());
        } else if (rests && !Double.isNaN(powerWatts)) {
            checkIdle(powerWatts);
            baselineWatts = standsIdle ? 0 : powerWatts;
        }
        orders.standsAt(baselineWatts, !stated && !standsIdle);
        double nextWatts = powerWatts - baselineWatts;
        if (stale != null && !Double.isNaN(nextWatts)) {
            stale.read(isRead() ? deliveredWatts : nextWatts, nextWatts, nowMillis - askedMillis, requestMillis);
        } else if (isRead() && !Double.isNaN(nextWatts)) {
            doubtJoules += unseenWatts(nextWatts) * (double) (nowMillis - askedMillis) / 1_000;
        }
        deliveredWatts = nextWatts;
        doubtWatts = stated || standsIdle || rests ? 0 : row.ratedWatts() + Math.abs(baselineWatts);
        lowestWatts = highestWatts = offsetWatts;
        reading = next;
        askedMillis = requestMillis;
    }

    private double plausible(double watts) {
        return Math.abs(watts) <= BEYOND_RATING * row.ratedWatts() ? watts : Double.NaN;
    }

    /** A battery that is this near to a power stands at it. */
    static double idleWatts(int ratedWatts) {
        return Math.max(LEAST_IDLE_WATTS, IDLE_SHARE * ratedWatts);
    }

    private void checkIdle(double powerWatts) {
        if (standsIdle && Math.abs(powerWatts) > idleWatts(row.ratedWatts())) {
            standsIdle = false;
            complaints.accept("unit " + row.unit() + " works without a setpoint, in spite of own_control: none."
                    + " It proves no target until the gateway restarts");
        }
    }

    /** Between two readings its power may have been at either, or at any setpoint that came and went. */
    private double unseenWatts(double nextWatts) {
        double lowWatts = Math.min(deliveredWatts, nextWatts);
        double highWatts = Math.max(deliveredWatts, nextWatts);
        return lowestWatts == highestWatts
                ? highWatts - lowWatts
                : Math.max(highWatts, highestWatts) - Math.min(lowWatts, lowestWatts);
    }

    private void sum(long nowMillis) {
        long freshUntilMillis = Double.isNaN(deliveredWatts) ? summedMillis : askedMillis + maker.freshMillis();
        double readSeconds = (double) (Math.clamp(freshUntilMillis, summedMillis, nowMillis) - summedMillis) / 1_000;
        double unreadSeconds = (double) (nowMillis - summedMillis) / 1_000 - readSeconds;
        if (readSeconds > 0) {
            joules += deliveredWatts * readSeconds;
            doubtJoules += (doubtWatts + (stale == null ? 0 : stale.watts(deliveredWatts))) * readSeconds;
            if (nowMillis > freshUntilMillis) {
                // No later reading bears this one out.
                doubtJoules += (Math.abs(deliveredWatts) + highestWatts - lowestWatts) * maker.freshMillis() / 1_000;
            }
        }
        if (unreadSeconds > 0) {
            doubtUnread(unreadSeconds);
        }
        summedMillis = nowMillis;
    }

    private void doubtUnread(double seconds) {
        uncountedUpJoules += BEYOND_RATING * orders.possible.mayGiveWatts(1, row.ratedWatts(), summedMillis) * seconds;
        uncountedDownJoules +=
                BEYOND_RATING * orders.possible.mayGiveWatts(-1, row.ratedWatts(), summedMillis) * seconds;
    }

    boolean isRead() {
        return !Double.isNaN(deliveredWatts) && clockMillis.getAsLong() <= askedMillis + maker.freshMillis();
    }

    /** A load must not be given to a battery that would not show it, or whose owner has it back. */
    boolean takes(Command load, boolean apiTakesLoads) {
        int watts = Commanding.isKeepAlive(load) ? offsetWatts : load.getSetpointW();
        return isRead()
                && reading != null
                && !reading.withdrawn()
                && (watts == 0 || orders.takes(watts, apiTakesLoads, clockMillis.getAsLong()));
    }

    void commanded() {
        orders.commanded();
    }

    @Override
    public void steer(int setpointWatts) {
        steer(setpointWatts, Agent.MAX_HOLD_MILLIS);
    }

    @Override
    public void steer(int setpointWatts, long holdMillis) {
        if (stale != null) {
            sum(clockMillis.getAsLong());
            stale.steered(setpointWatts, clockMillis.getAsLong());
        }
        offsetWatts = setpointWatts;
        lowestWatts = Math.min(lowestWatts, setpointWatts);
        highestWatts = Math.max(highestWatts, setpointWatts);
        double powerWatts = maker.set().sendsTheBaseline()
                ? Math.clamp(baselineWatts + setpointWatts, -row.chargeWatts(), row.dischargeWatts())
                : setpointWatts;
        orders.want(setpointWatts, (int) Math.round(powerWatts), holdMillis, clockMillis.getAsLong());
    }

    @Override
    public int revertMillis() {
        return orders.possible.revertMillis();
    }

    @Override
    public int commandDelayMillis() {
        return maker.commandDelayMillis();
    }

    @Override
    public int gapLeftMillis() {
        return orders.waitMillis(clockMillis.getAsLong());
    }

    @Override
    public double takeLateDoubtJoules() {
        return stale == null ? 0 : stale.takeLateJoules();
    }

    @Override
    public boolean sumsReadings() {
        return true;
    }

    @Override
    public double deliveredJoules() {
        sum(clockMillis.getAsLong());
        return joules;
    }

    @Override
    public double doubtJoules() {
        return doubtJoules;
    }

    /** One direction at a time. */
    @Override
    public double takeUncountedJoules() {
        double taken = uncountedUpJoules >= uncountedDownJoules ? uncountedUpJoules : -uncountedDownJoules;
        uncountedUpJoules -= Math.max(taken, 0);
        uncountedDownJoules += Math.min(taken, 0);
        return taken;
    }

    @Override
    public boolean guessesBaseline() {
        return doubtWatts > 0;
    }

    @Override
    public OptionalInt meterWatts() {
        return isRead() ? OptionalInt.of((int) Math.round(deliveredWatts)) : OptionalInt.empty();
    }

    @Override
    public void read(Report.Builder report) {
        if (reading == null || !isRead()) {
            return;
        }
        report.setDeliveredW((int) Math.round(deliveredWatts))
                .setDoubtW((int) Math.ceil(doubtWatts))
                .setBaselineW((int) Math.round(baselineWatts))
                .setDischargeLimitW(limit(reading.dischargeLimitWatts(), row.dischargeWatts()))
                .setChargeLimitW(limit(reading.chargeLimitWatts(), row.chargeWatts()))
                .setWithdrawn(reading.withdrawn());
        if (reading.chargePercent() >= 0 && reading.chargePercent() <= 100) {
            report.setChargePct((int) Math.round(reading.chargePercent()));
        }
    }

    private static int limit(double readWatts, int ratedWatts) {
        return readWatts >= 0 ? (int) Math.min(readWatts, ratedWatts) : ratedWatts;
    }
}
