package tidewell.node.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.hosting.PoolHost.Departure;
import tidewell.node.Flips;

class DeparturesTest {
    private static final Departure.Noted NOTE = new Departure.Noted(-7, 12);

    @Test
    void aFlippedBitMakesNeitherAnotherNoteNorNone(@TempDir Path folder) throws IOException {
        var departures = new Departures(folder);
        departures.note("p", NOTE);

        Flips.ofEachBit(
                folder.resolve("p"), () -> assertThat(departures.of("p")).contains(new Departure.Unreadable()));
    }

    @Test
    void aNoteOfAnEarlierReleaseStillOpens(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("p"), "1 -7 12\n");

        assertThat(new Departures(folder).of("p")).contains(NOTE);
    }
}
