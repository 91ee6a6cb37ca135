package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.state.Roster;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.KeepChange;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Taking;
import tidewell.protocol.log.Unit;

/** A sale or a keep counts from when the pool's log takes it. */
class TheLogDatesAChangeTest {
    private final Roster roster = new Roster();
    private long nowMicros;

    @Test
    void aKeepGetsTheLogsTimeWhateverTheCatalogSays() {
        take(1, Bench.POOL, 1, "Ash");
        var misdated = KeepChange.newBuilder().setFromUs(-5).setKeepTargetMs(7_000);
        PoolSettings cut = Bench.POOL.toBuilder()
                .setKeepTargetMs(7_000)
                .addKeepChanges(misdated)
                .build();
        take(2, cut, 1, "Ash");
        take(3, cut.toBuilder().setBandPct(4).build(), 1, "Ash");

        assertThat(roster.settings().getKeepChangesList())
                .containsExactly(misdated.setFromUs(2).build());
        assertThat(roster.dated()).extracting(Taking::getVersion).containsExactly(2L);
    }

    @Test
    void onlyTheLatestAreKept() {
        for (int version = 1; version <= 100; version++) {
            take(
                    version,
                    Bench.POOL.toBuilder().setKeepTargetMs(10_000 + version).build(),
                    1,
                    "Ash");
        }

        assertThat(roster.settings().getKeepChangesList())
                .hasSize(16)
                .last()
                .extracting(KeepChange::getFromUs)
                .isEqualTo(100L);
        assertThat(roster.dated())
                .hasSize(64)
                .last()
                .extracting(Taking::getAtUs)
                .isEqualTo(100L);
    }

    @Test
    void eachStepOfALargeSaleHasItsOwnTimeAndASnapshotKeepsThem() throws IOException {
        take(1, Bench.POOL, 10_001, "Ash");
        take(2, Bench.POOL, 10_001, "Birch");
        var restored = new Roster();
        for (ByteString chunk : roster.chunks()) {
            restored.apply(Enrolment.parseFrom(chunk));
        }

        assertThat(restored.dated())
                .extracting(Taking::getVersion, Taking::getThroughSlot, Taking::getAtUs)
                .containsExactly(tuple(2L, 9_999, 3L), tuple(2L, Integer.MAX_VALUE, 4L));
    }

    /** Each step takes a microsecond. */
    private void take(long version, PoolSettings settings, int units, String owner) {
        List<Unit> all = IntStream.range(0, units)
                .mapToObj(slot -> Unit.newBuilder()
                        .setSlot(slot)
                        .setName("u" + slot)
                        .setOwner(owner)
                        .build())
                .toList();
        var wanted = Enrolment.newBuilder()
                .setVersion(version)
                .setSettings(settings)
                .addAllUnits(all)
                .build();
        while (roster.version() < version) {
            roster.apply(roster.stepToward(wanted, ++nowMicros).orElseThrow());
        }
    }
}
