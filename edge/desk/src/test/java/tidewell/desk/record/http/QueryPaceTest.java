package tidewell.desk.record.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueryPaceTest {
    private long nowMillis = 1_000;
    private boolean strained;
    private final QueryPace pace = new QueryPace(() -> nowMillis, () -> strained);

    @Test
    void onlyUnderStrainDoAllQueriesRestFourTimesAsLongAsTheyWorkedAndNotForEver() {
        pace.workedSince(900);
        assertThat(pace.restMillis()).isZero();

        strained = true;
        pace.workedSince(900);
        pace.workedSince(800);
        assertThat(pace.restMillis()).isEqualTo(1_200);

        nowMillis = 60_000;
        pace.workedSince(0);
        assertThat(pace.restMillis()).isEqualTo(5_000);
    }
}
