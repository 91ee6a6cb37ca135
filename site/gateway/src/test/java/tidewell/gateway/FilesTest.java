package tidewell.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.common.InputException;
import tidewell.gateway.journal.FileStore;

class FilesTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            127.0.0.1:7300 | node | 3 | not an address
            url: http://127.0.0.1:7500 | url: http://api.maker.example | 7 | Only loopback
            url: http://127.0.0.1:7500 | url: https://me:word@api.maker.example | 7 | no password
            timer_s: 15 | timer_s: 10 | 14 | Give 11 or more
            timer_s: 15 | `` | 31 | no variable here
            /v1/batteries? | v1/batteries? | 18 | begins with a slash
            `  next: /next` | `` | 17 | pages need both
            `  id: /id` | `` | 17 | id is missing
            items: /data | items: data | 20 | begins with a slash
            scale: 100 | scale: 0 | 25 | never 0
            ${power} | 5 | 27 | sets no power
            ${power} | ${watts} | 31 | no variable here
            ${power} | ${power_size} | 27 | has no sign
            ${id}, | "${id}", | 27 | brings its own quotes
            {"id": ${id}}' | {"id": 1}' | 35 | does not name the battery
            ${items} | [] | 27 | a batch needs
            """)
    void aWrongFileIsRefusedWithItsLine(String right, String wrong, int line, String cause) {
        assertThatThrownBy(() -> World.maker(folder, right, wrong))
                .isInstanceOf(InputException.class)
                .hasMessageMatching(".*maker.yaml line " + line + "\\b.*")
                .hasMessageContaining(cause);
    }

    @Test
    void aFleetTableGivesTheMakersUnitsAndNoBatteryTwice() throws IOException {
        String table =
                "\uFEFFunit;pool;maker;discharge_kw;charge_kw;id\r\na;north;mock;5,5;4;007\r\nb;north;other;5;5;x\r\nc;south;mock;5;5;\r\n";

        assertThat(UnitRow.read(Files.writeString(folder.resolve("units.csv"), table), "mock"))
                .containsExactly(
                        new UnitRow("a", "north", "007", 5_500, 4_000), new UnitRow("c", "south", "c", 5_000, 5_000));
        assertThatThrownBy(() -> UnitRow.read(
                        Files.writeString(folder.resolve("units.csv"), table + "d;north;mock;5;5;007"), "mock"))
                .hasMessageContainingAll("line 5", "is on line 2 too");
    }

    @Test
    void aJournalDropsATornEndAndRefusesOtherDamage() throws IOException {
        var store = new FileStore(folder.resolve("journal"));
        store.replace(new byte[] {1, 2});
        store.append(new byte[] {3});
        int twoBatches = (int) Files.size(store.file());
        store.append(new byte[] {4, 5, 6});
        byte[] whole = Files.readAllBytes(store.file());
        assertThat(store.read()).containsExactly(new byte[] {1, 2}, new byte[] {3}, new byte[] {4, 5, 6});

        for (int at = 0; at < whole.length; at++) {
            byte[] damaged = whole.clone();
            damaged[at] ^= 0x10;
            Files.write(store.file(), damaged);
            if (at < twoBatches) {
                assertThatThrownBy(store::read).isInstanceOf(IOException.class);
            } else {
                assertThat(store.read()).hasSize(2);
                Files.write(store.file(), Arrays.copyOf(whole, at));
                assertThat(store.read()).hasSize(2);
            }
        }
    }
}
