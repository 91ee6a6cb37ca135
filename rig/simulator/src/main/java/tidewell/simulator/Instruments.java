package tidewell.simulator;

import java.util.random.RandomGenerator;
import tidewell.agent.Agent;
import tidewell.agent.Inverter;
import tidewell.protocol.unit.Report;

/** A battery as its agent sees it: through a noisy meter, and readings that may stick or lie. */
final class Instruments implements Inverter {
    private static final double NOISE_SHARE = 0.003;
    /** A 16-bit register with every bit set. */
    private static final int BLIP_WATTS = 65_535;

    private final Battery battery;
    private final RandomGenerator random;
    private Condition condition = Condition.HEALTHY;

    private double noiseWatts;
    private double meterJoules;
    private double countedJoules;
    private long countedMicros;

    private long readings;
    private int deliveredWatts;
    private int baselineWatts;
    private int chargePercent;
    private int dischargeLimitWatts;
    private int chargeLimitWatts;
    private int backupPercent;
    private boolean withdrawn;

    Instruments(Battery battery, RandomGenerator random) {
        this.battery = battery;
        this.random = random;
        countedMicros = battery.nowMicros();
        sample();
    }

    long readAhead() {
        return countedMicros + backupPercent;
    }

    void suffer(Condition next) {
        count();
        condition = next;
    }

    @Override
    public void steer(int setpointWatts) {
        battery.steer(setpointWatts);
    }

    @Override
    public double deliveredJoules() {
        count();
        return meterJoules;
    }

    @Override
    public void read(Report.Builder report) {
        sample();
        report.setDeliveredW(deliveredWatts)
                .setBaselineW(baselineWatts)
                .setChargePct(chargePercent)
                .setDischargeLimitW(dischargeLimitWatts)
                .setChargeLimitW(chargeLimitWatts)
                .setBackupPct(backupPercent)
                .setWithdrawn(withdrawn);
        if (condition.readsZero) {
            report.setChargePct(0).setDischargeLimitW(0).setChargeLimitW(0);
        }
        if (condition.chargeJump != null && onceIn(condition.chargeJump.everySeconds())) {
            report.setChargePct(whole(condition.chargeJump.toPct()));
        }
        if (condition.meterBlip != null && onceIn(condition.meterBlip.everySeconds())) {
            report.setDeliveredW(BLIP_WATTS);
        }
    }

    private void sample() {
        count();
        readings++;
        noiseWatts = NOISE_SHARE * battery.nameplateWatts() * random.nextGaussian();
        if (!condition.meterStuck) {
            deliveredWatts = whole((battery.deliveredWatts() + noiseWatts) * condition.meterFactor);
            baselineWatts = whole(battery.baselineWatts());
        }
        if (!condition.chargeStuck) {
            chargePercent = whole(battery.chargePercent());
        }
        if (!condition.limitsStuck) {
            dischargeLimitWatts = whole(battery.dischargeLimitWatts());
            chargeLimitWatts = whole(battery.chargeLimitWatts());
            backupPercent = (int) Math.ceil(condition.backupPct);
            withdrawn = condition.withdrawn;
        }
    }

    /** The running total has the same noise and scale as the live reading, since both come from one meter. */
    private void count() {
        double noiseJoules = noiseWatts * (double) (battery.nowMicros() - countedMicros) / Timeline.SECOND;
        meterJoules += (battery.deliveredJoules() - countedJoules + noiseJoules) * condition.meterFactor;
        countedJoules = battery.deliveredJoules();
        countedMicros = battery.nowMicros();
    }

    private boolean onceIn(double seconds) {
        return readings % Math.max(1, Math.round(seconds * 1000 / Agent.REPORT_PERIOD_MILLIS)) == 0;
    }

    private static int whole(double value) {
        return (int) Math.rint(value);
    }
}
