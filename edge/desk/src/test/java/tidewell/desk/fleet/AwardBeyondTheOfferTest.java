package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class AwardBeyondTheOfferTest extends DeskFixture {
    private static final String BIDS = """
            pool,from,until,up_kw,down_kw,bid
            north,2027-01-05T12:00:00Z,2027-01-05T14:00:00Z,400,300,A
            north,2027-01-05T13:00:00Z,2027-01-05T15:00:00Z,300,300,B
            south,2027-01-05T12:00:00Z,2027-01-05T14:00:00Z,500,500,A
            """;

    @BeforeEach
    void onlyNorthIsKnown() {
        offers = new Offers(Map.of("north", new Offers.Offer(650, 600)));
    }

    @Test
    void bidsThatAddUpToMoreAreLoadedWithAWarning() throws IOException {
        assertThat(run("schedule", "apply", file(BIDS)))
                .containsOnlyOnce("warning:")
                .contains("pool north sells 700 kW up from 2027-01-05T13:00:00Z", "only 650 kW by the deadline")
                .endsWith("2 changed\n");
    }

    @Test
    void aDryRunWarnsToo() throws IOException {
        assertThat(run("schedule", "apply", file(BIDS), "--dry-run")).contains("north sells 700 kW up");
    }

    @Test
    void anAwardThatIsOverIsNoCause() throws IOException {
        String table = """
                pool,from,until,up_kw
                north,2027-01-05T06:00:00Z,2027-01-05T07:00:00Z,900
                north,2027-01-05T12:00:00Z,2027-01-05T14:00:00Z,650
                """;

        assertThat(run("schedule", "apply", file(table))).doesNotContain("sells 900", "sells 650");
    }
}
