package tidewell.node.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.node.pool.UnitIndex.Listing;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.Unit.Standing;

class UnitIndexTest {
    private static final Shard PARENT =
            Shard.newBuilder().setNumber(0).setModulus(2).build();
    private static final Shard CHILD =
            Shard.newBuilder().setNumber(2).setModulus(6).build();

    private final UnitIndex index = new UnitIndex();

    @Test
    void throughoutASplitAUnitIsListedByTheShardThatHasItInService() {
        enrol(PARENT, Standing.ACTIVE);
        enrol(CHILD, Standing.RETIRED);
        assertThat(index.find("u0")).contains(new Listing("u0", List.of(""), 0, false, 0));

        enrol(PARENT, Standing.RETIRED);
        enrol(CHILD, Standing.ACTIVE);
        assertThat(index.find("u0")).contains(new Listing("u0", List.of(""), 0, false, 2));

        // The parent's replica restarts, and reads its log back.
        enrol(PARENT, Standing.ACTIVE);
        enrol(PARENT, Standing.RETIRED);
        assertThat(index.find("u0")).contains(new Listing("u0", List.of(""), 0, false, 2));

        enrol(CHILD, Standing.RETIRED);
        assertThat(index.find("u0")).contains(new Listing("u0", List.of(""), 0, true, 2));
    }

    @Test
    void aListingNamesTheFormerMakersToo() {
        index.enrolled(
                PARENT,
                List.of(Unit.newBuilder()
                        .setName("u0")
                        .setMaker("volta")
                        .addFormerMakers("acme")
                        .build()));

        assertThat(index.find("u0").orElseThrow().makers()).containsExactly("volta", "acme");
    }

    private void enrol(Shard shard, Standing standing) {
        index.enrolled(
                shard,
                List.of(Unit.newBuilder().setName("u0").setStanding(standing).build()));
    }
}
