package tidewell.gateway;

import org.jspecify.annotations.Nullable;
import tidewell.agent.Inverter;
import tidewell.gateway.api.MakerFile;
import tidewell.gateway.journal.SharedJournal;
import tidewell.protocol.unit.Report;

/**
 * A battery as the pool sees it that its unit has left. Being withdrawn tells a pool that it has stopped, so it is that only once
 * it can no longer have that unit's load.
 *
 * @param possible null if it had none at the start
 */
record FormerBattery(SharedJournal.Name unit, @Nullable PossibleLoad possible, MakerFile maker) implements Inverter {
    boolean mayBeLoaded() {
        return possible != null && possible.isOf(unit);
    }

    @Override
    public void steer(int setpointWatts) {}

    @Override
    public double deliveredJoules() {
        return 0;
    }

    @Override
    public int revertMillis() {
        return possible == null ? maker.revertMillis() : possible.revertMillis();
    }

    @Override
    public int commandDelayMillis() {
        return maker.commandDelayMillis();
    }

    @Override
    public void read(Report.Builder report) {
        report.setWithdrawn(!mayBeLoaded());
    }
}
