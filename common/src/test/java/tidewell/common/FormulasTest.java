package tidewell.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormulasTest {
    @ParameterizedTest
    @ValueSource(strings = {"Ada;=1+1;", "Ada; +1", "Ada;\"@x", "Ada;;-1", "Ada;'=1", "Ada;'s", "Ada; Bo"})
    void aNameIsNoFormulaBetweenSemicolonsAndReadsBackAsItWas(String name) {
        var text = new StringWriter();
        try (var table = new TableWriter(text, List.of("unit", "owner"))) {
            table.text("u1").text(name).endRow();
        }
        var read = new ArrayList<String>();

        Table.read("table", new StringReader(text.toString()), List.of("owner"), row -> read.add(row.name("owner")));

        assertThat(text.toString().split(";")).noneMatch(cell -> cell.matches("(?s)[\" ]*[=+@-].*"));
        assertThat(read).containsExactly(name);
    }
}
