package tidewell.catalog.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterOriginTest {
    @ParameterizedTest
    @CsvSource({
        "7, 1, 7, 1, true",
        "7, 1, 9, 1, false",
        "7, 1, 0, 0, true",
        "7, 1, 0, 1, false",
        "7, 40, 0, 39, true",
        "7, 40, 0, 40, false",
        "0, 12, 0, 40, true"
    })
    void directoriesAgreeOnlyIfOneCanLeadToTheOther(
            long id, long version, long otherId, long otherVersion, boolean agree) {
        var one = new ClusterOrigin(id, version);
        var other = new ClusterOrigin(otherId, otherVersion);

        assertThat(List.of(one.agreesWith(other), other.agreesWith(one))).containsOnly(agree);
    }
}
