package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.placement.UnitTransfers;
import tidewell.catalog.wire.UnitEdit;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.Unit;

/** Whichever versions the pools of an area have heard, their parts of its limit never add up to more than all. */
class AreaPartsTest {
    private static final long LONG_ENOUGH_MILLIS = UnitTransfers.QUIET_AFTER_MILLIS + 10_000;

    private Cluster cluster;

    @BeforeEach
    void enrol(@TempDir Path root) {
        cluster = new Cluster(root, 3, 1);
        cluster.insist(0, Edits.pools(100, 100, 100));
        change(inArea("a", "p0"), inArea("b", "p1"), inArea("c", "p1"), inArea("d", "p1"));
        cluster.run(3_000);
        cluster.insist(0, Edits.limit("F7", 8_000, "first"));
    }

    @Test
    void aFirstLimitIsSharedAtOnceByRatingAndTheLeastReferenceHolds() {
        assertThat(parts()).containsExactly(0.25, 0.75, 0.0);
        assertThat(cluster.pool("p2").getSettings().getLimitsList()).isEmpty();

        cluster.insist(0, Edits.limit("F7", 0, "second"));
        cluster.insist(0, Edits.limit("F7", 9_000, "third"));

        assertThat(up("p1").getRatedW()).isEqualTo(15_000);
        assertThat(AreaLimits.wattsAt(up("p1").getLimit(), 1)).isZero();
    }

    @Test
    void aLimitIsNotConfirmedUntilEveryPoolOfItsAreaHasLoggedIt() {
        cluster.stalled.add("p0");

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(cluster.ask(0, Edits.limit("F7", 0, "first")).getProblem())
                    .contains("pools [p0]");
        }
    }

    @Test
    void norUntilThePoolThatStillSteersItsMovingUnitsHas() {
        change(Edits.unit("e", "p0").putLabels("area", "F8"));
        cluster.run(3_000);
        cluster.stalled.add("p0");
        cluster.ask(0, Edits.move("e", "p2"));

        assertThat(cluster.ask(0, Edits.limit("F8", 0, "first")).getProblem()).contains("pools [p0]");
    }

    @Test
    void aNewcomerGetsItsPartOnlyOnceTheOthersHaveGivenItUp() {
        cluster.stalled.add("p1");
        change(inArea("e", "p2").setDischargeW(20_000));
        cluster.run(LONG_ENOUGH_MILLIS);
        assertThat(parts()).containsExactly(0.125, 0.375, 0.0);
        assertThat(up("p2").getLimit()).isEqualTo(up("p0").getLimit());

        cluster.stalled.clear();
        cluster.kill(cluster.leader());
        cluster.run(UnitTransfers.QUIET_AFTER_MILLIS);
        assertThat(parts()).containsExactly(0.125, 0.375, 0.0);

        cluster.run(LONG_ENOUGH_MILLIS);
        assertThat(parts()).containsExactly(0.125, 0.375, 0.5);
    }

    @Test
    void whatSuspendedUnitsHadIsNobodysUntilTheirCommandsHaveRunOut() {
        change(
                UnitEdit.newBuilder().setName("b").setStanding(Unit.Standing.SUSPENDED),
                UnitEdit.newBuilder().setName("c").putLabels("area", ""));
        assertThat(parts()).containsExactly(0.25, 0.25, 0.0);

        cluster.run(LONG_ENOUGH_MILLIS);
        assertThat(parts()).containsExactly(0.5, 0.5, 0.0);
    }

    @Test
    void aMovedUnitTakesItsAreasLimitAlong() {
        cluster.insist(0, Edits.move("a", "p2"));
        cluster.run(2 * LONG_ENOUGH_MILLIS);

        assertThat(parts()).containsExactly(0.0, 0.75, 0.25);
        assertThat(AreaLimits.wattsAt(up("p2").getLimit(), 1)).isEqualTo(8_000);
    }

    private static UnitEdit.Builder inArea(String unit, String pool) {
        return Edits.unit(unit, pool).putLabels("area", "F7");
    }

    private void change(UnitEdit.Builder... units) {
        cluster.insist(0, Edits.units(Stream.of(units)));
    }

    private AreaLimit.Side up(String pool) {
        return cluster.pool(pool).getSettings().getLimitsList().stream()
                .findFirst()
                .orElse(AreaLimit.getDefaultInstance())
                .getUp();
    }

    private List<Double> parts() {
        return Stream.of("p0", "p1", "p2").map(pool -> up(pool).getPart()).toList();
    }
}
