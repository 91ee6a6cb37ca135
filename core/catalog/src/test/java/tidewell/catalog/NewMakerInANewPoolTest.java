package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.directory.UnitRows;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.UnitEdit;
import tidewell.catalog.wire.UnitQuery;
import tidewell.protocol.log.Unit;

/** A device takes its journal along, so the pool that it has left must take its records from whoever has it now. */
class NewMakerInANewPoolTest {
    @TempDir
    Path root;

    /** @param movedMillis before the change of maker. Below zero, one row has both */
    @ParameterizedTest
    @ValueSource(ints = {-1, 2_000, 40_000})
    void theSlotThatItHasLeftGoesToTheNewMakerAndRemembersTheOld(int movedMillis) {
        var cluster = new Cluster(root, 3, 1);
        cluster.insist(0, Edits.pools(8000, 7000));
        cluster.insist(0, Edits.fleet(4, 2));
        if (movedMillis >= 0) {
            cluster.insist(0, Edits.move("u0", "p1"));
            cluster.run(movedMillis);
        }

        cluster.insist(
                0,
                Edits.units(Stream.of(
                        UnitEdit.newBuilder().setName("u0").setPool("p1").setMaker("m2"))));
        cluster.run(40_000);

        assertThat(slotOf(cluster, "u0", "p1").getMaker()).isEqualTo("m2");
        assertThat(slotOf(cluster, "u0", "p0"))
                .returns(Unit.Standing.RETIRED, Unit::getStanding)
                .returns("m2", Unit::getMaker);
        assertThat(slotOf(cluster, "u0", "p0").getFormerMakersList()).containsExactly("m1");
        assertThat(slotOf(cluster, "u2", "p0").getMaker()).isEqualTo("m1");
    }

    private static Unit slotOf(Cluster cluster, String name, String pool) {
        var listing =
                CatalogRequest.newBuilder().setListUnits(UnitQuery.newBuilder().setPool(pool));
        return cluster.insist(1, listing).getUnitsList().stream()
                .map(found -> UnitRows.logged(found.getRow()))
                .filter(unit -> unit.getName().equals(name))
                .findAny()
                .orElseThrow();
    }
}
