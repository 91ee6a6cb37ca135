package tidewell.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MomentsTest {
    private static final Optional<ZoneId> BERLIN = Optional.of(ZoneId.of("Europe/Berlin"));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-07-01T22:00Z",
                "2027-07-01t22:00:00.000z",
                "2027-07-01 22:00 UTC",
                "2027-07-02T00:00+02:00",
                "2027-07-02 00:00:00+0200",
                "2027/7/2 0:00",
                "02.07.2027 00:00",
                "1.7.2027 24:00",
                "2027-07-02"
            })
    void everySpellingGivesTheSameMoment(String text) {
        assertThat(read(text, BERLIN)).isEqualTo(Instant.parse("2027-07-01T22:00:00Z"));
    }

    @ParameterizedTest
    @CsvSource({
        "01/02/2027 08:00, 'order of its day, month and year'",
        "01.02.27 08:00, 'order of its day, month and year'",
        "2027-03-28 02:15, is skipped in Europe/Berlin",
        "2027-10-31 02:15, comes twice in Europe/Berlin",
        "2027-02-30 08:00, is not a date and time",
        "46392.25, is not a date and time"
    })
    void whatCouldMeanTwoMomentsOrNoneIsRefused(String text, String cause) {
        assertThatThrownBy(() -> read(text, BERLIN)).hasMessageContainingAll("line 2", text, cause);
    }

    @Test
    void aLocalTimeNeedsAZone() {
        assertThatThrownBy(() -> read("2027-07-02 00:00", Optional.empty())).hasMessageContaining("has no offset");
    }

    private static Instant read(String text, Optional<ZoneId> zone) {
        var found = new ArrayList<Instant>();
        Table.read(
                "table",
                new StringReader("pool,from\np," + text + "\n"),
                List.of("from"),
                row -> found.add(Moments.read(row, "from", zone)));
        return found.getFirst();
    }

    @Test
    void anOptionsEndNeedsItsTimeOfDay() {
        assertThatThrownBy(() -> Moments.endOf("--until", "2027-01-10", Optional.of(Moments.zone("UTC"))))
                .hasMessageContaining("no time of day");
    }
}
