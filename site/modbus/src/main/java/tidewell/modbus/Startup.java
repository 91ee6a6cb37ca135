package tidewell.modbus;

import java.io.IOException;
import java.util.function.LongSupplier;
import tidewell.agent.Agent;
import tidewell.modbus.driver.Pause;

/** The wait before a unit joins. A setpoint from before must fade first, or it would have to refuse its commands. */
record Startup(ModbusInverter inverter, LongSupplier clockMillis, Pause pause) {
    /** A device that is busy or rebooting gets so long to mend. */
    private static final long PATIENCE_MILLIS = 5_000;

    /** The timer is tried once the device is known to be fit, and its baseline is then taken anew. */
    void awaitFit(long settleMillis) throws IOException, InterruptedException {
        awaitBaseline(settleMillis);
        inverter.tryTimer(pause);
        awaitBaseline(settleMillis);
    }

    /** Fails with the reason for which the device cannot be used. */
    void awaitBaseline(long settleMillis) throws IOException, InterruptedException {
        long wellMillis = clockMillis.getAsLong();
        long giveUpMillis = wellMillis
                + inverter.releaseMillis()
                + settleMillis
                + Reversal.LONGEST_MILLIS
                + Delivery.BASELINE_READINGS * Delivery.FRESH_MILLIS;
        long slowestMillis = 0;
        while (inverter.meterWatts().isEmpty()) {
            long lookMillis = clockMillis.getAsLong();
            if (lookMillis > giveUpMillis) {
                throw slowestMillis > Delivery.FRESH_MILLIS
                        ? tooSlow(slowestMillis)
                        : new IOException("it does not show its power, or shows more than its rating");
            }
            try {
                boolean scans = !inverter.isKnown();
                inverter.poll();
                pause.pass(Agent.LOOK_PERIOD_MILLIS);
                wellMillis = clockMillis.getAsLong();
                slowestMillis = scans ? slowestMillis : Math.max(slowestMillis, wellMillis - lookMillis);
            } catch (IOException failure) {
                pause.pass(Site.RECONNECT_MILLIS);
                if (clockMillis.getAsLong() > Math.min(giveUpMillis, wellMillis + PATIENCE_MILLIS)) {
                    throw failure;
                }
            }
        }
    }

    private static IOException tooSlow(long tookMillis) {
        return new IOException("it answers too slowly: a look at its registers takes " + tookMillis
                + " ms, and must take under " + Delivery.FRESH_MILLIS);
    }
}
