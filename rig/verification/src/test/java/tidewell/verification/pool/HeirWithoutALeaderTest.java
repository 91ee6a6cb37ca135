package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewell.catalog.placement.ShardSplitter;
import tidewell.dispatch.host.UnitLink;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.KeptSetpoint;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.UnreadUnit;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** Only the parent's log has the time that a dead agent stated, and the unit's heir has no leader while it is handed over. */
class HeirWithoutALeaderTest extends ShardsOnOneNode implements UnitLink {
    private static final int TIMER_MILLIS = 900_000;

    private final List<KeptSetpoint> heirsRows = new ArrayList<>();

    @BeforeEach
    void start() {
        start(Shards.NONE);
    }

    @Test
    void theHandoverWaitsUntilTheHeirHasLoggedTheLoad() {
        dieUnderLoad();
        release();

        time.pass(60_000);
        assertThat(mayClose()).isFalse();

        start(0);
        assertThat(mayClose()).isTrue();
        assertThat(heirsRows).singleElement().matches(row -> row.getRevertMs() == TIMER_MILLIS && row.getMostW() > 0);
    }

    @Test
    void itDoesNotWaitWhereNoLoadCanLast() {
        target();
        release();

        assertThat(mayClose()).isTrue();
    }

    private void dieUnderLoad() {
        for (int i = 0; i < 6; i++) {
            var report = Report.newBuilder()
                    .setBootId(1)
                    .setClockMs(time.nowMillis())
                    .setDeliveredW(i < 5 ? 0 : 3_000)
                    .setChargePct(50)
                    .setRevertMs(TIMER_MILLIS);
            replica(Shards.NONE)
                    .reports(
                            this,
                            Reports.newBuilder().addReports(report).build().toByteString(),
                            time.nowMillis());
            time.pass(500);
        }
        target();
    }

    private void release() {
        tree = tree.split(2);
        tree = tree.with(heir(Shard.Stage.RELEASED));
        define();
    }

    private Shard heir(Shard.Stage stage) {
        return tree.shards().getFirst().toBuilder().setStage(stage).build();
    }

    private boolean mayClose() {
        return ShardSplitter.mayReach(
                heir(Shard.Stage.CLOSED), tree, replica(Shards.NONE).lastingLoads());
    }

    @Override
    void logged(int log, Entry entry) {
        if (log == 0) {
            entry.getUnread().getUnitsList().stream().map(UnreadUnit::getKept).forEach(heirsRows::add);
        }
    }

    @Override
    public boolean speaksFor(Unit unit) {
        return true;
    }

    @Override
    public boolean congested() {
        return false;
    }

    @Override
    public void send(Downlink message) {}

    @Override
    public void reject(String reason) {
        throw new AssertionError(reason);
    }
}
