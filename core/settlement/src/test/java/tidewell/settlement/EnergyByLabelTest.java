package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.Counted;
import tidewell.settlement.query.UnitKeys;

class EnergyByLabelTest {
    private static final Question DAY = new Question(Map.of("day", "2027-01-15"));
    private Books books;

    /** Three units give 1, 2 and 3 Wh, and the same again six minutes later. Then the first tells of another after its first hold. */
    @BeforeEach
    void deliver(@TempDir Path root) {
        books = new Books(root, Books.POOL, "", "", "");
        for (int epoch = 1; epoch <= 2; epoch++) {
            int atMillis = (epoch - 1) * 360_000;
            books.command(epoch, atMillis, 3_000, 1_200, 2_400, 3_600);
            for (int slot = 0; slot < 3; slot++) {
                int fallJoules = epoch == 2 && slot == 0 ? 3_600 : 0;
                books.report(
                        slot,
                        epoch,
                        1_200 * (slot + 1),
                        3_000,
                        epoch == 1,
                        new Counted(epoch == 1 ? 1 : 5, atMillis, 3_600 * (slot + 1), 0, fallJoules, 0));
            }
        }
    }

    private static Question of(Map<String, String> units) {
        var keys = new UnitKeys();
        units.forEach((unit, key) -> keys.put(unit, new TreeMap<>(Map.of(Long.MIN_VALUE, Optional.of(key)))));
        return new Question(DAY.parameters(), Optional.of(keys));
    }

    private List<String> energy(Question question, String key) {
        return books.rows(Document.ENERGY, question).stream()
                .map(row -> String.valueOf(row.get("start")).substring(11, 16) + " " + row.get(key) + " "
                        + row.get("up_kwh"))
                .toList();
    }

    @Test
    void aConnectionHasTheSumOfItsUnitsInEachStep() {
        Question byConnection = of(Map.of("u0", "A", "u1", "B", "u2", "A")).with("by", "connection_id");

        assertThat(energy(byConnection.with("step", "5m"), "connection_id"))
                .containsExactly("08:00 A 0.005", "08:00 B 0.002", "08:05 A 0.004", "08:05 B 0.002");
        assertThat(energy(byConnection, "connection_id")).containsExactly("08:00 A 0.009", "08:00 B 0.004");
    }

    @Test
    void aRowGoesByTheLabelOfItsTime() {
        var keys = new UnitKeys();
        long movedMicros = Books.micros(60_000);
        keys.put("u1", new TreeMap<>(Map.of(Long.MIN_VALUE, Optional.of("A"), movedMicros, Optional.of("B"))));
        keys.put("u2", new TreeMap<>(Map.of(Long.MIN_VALUE, Optional.empty(), movedMicros, Optional.of("B"))));
        var question = new Question(DAY.parameters(), Optional.of(keys));

        assertThat(energy(question.with("by", "connection_id"), "connection_id"))
                .containsExactly("08:00 A 0.002", "08:00 B 0.005");
        assertThat(books.rows(Document.COMMANDS, question.with("group", "g")))
                .map(row -> row.get("unit") + " " + row.get("epoch"))
                .containsExactly("u1 1", "u1 2", "u2 2");
    }

    @Test
    void eachUnitsIsThatOfItsOwnersStatement() {
        for (String column : List.of("up_kwh", "up_kwh_low", "up_kwh_high")) {
            assertThat(books.rows(Document.ENERGY))
                    .map(row -> row.get(column))
                    .hasSize(3)
                    .isEqualTo(books.rows(Document.OWNERS).stream()
                            .map(row -> row.get("delivered_" + column))
                            .toList());
        }
    }

    @Test
    void aLabelSelectsUnitsAndIsNeverPassedOver() {
        Question group = of(Map.of("u1", "u1")).with("group", "g");

        assertThat(books.rows(Document.COMMANDS, group))
                .map(row -> row.get("unit"))
                .containsExactly("u1", "u1");
        assertThat(energy(group, "unit")).containsExactly("08:00 u1 0.004");
        assertThatThrownBy(() -> books.rows(Document.COMMANDS, DAY.with("group", "g")))
                .hasMessageContaining("ask a node");
    }
}
