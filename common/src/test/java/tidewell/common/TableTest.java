package tidewell.common;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class TableTest {
    private static final String FLEET = "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh\n";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "pool,sold_kw\na,1500.5\nb,2",
                "\uFEFFpool,sold_kw\r\na,1500.5\r\nb,2\r\n",
                "pool,sold_kw\ra,1500.5\rb,2\r",
                "Pools for May;\n\nPool;Sold (kW)\na;1500,5\n;\n\nb;2\n",
                "sep=;\npool;sold_kw\na;1500.5\nb;2.000e0\n",
                "note\t SOLD KW \tpool\nx\t1500,5\t a \n\t2,000\tb\n",
                "\"pool\",\"sold_kw\",\n\"a\",\"1500,5\",\n\"b\",\"2\",,,\n"
            })
    void theWaysThatPeopleSaveATableReadAlike(String text) {
        assertThat(pools(text)).containsExactly(new PoolRow("a", 1_500_500), new PoolRow("b", 2_000));
    }

    static Stream<Arguments> aWrongTableIsRefusedByPlaceAndCause() {
        return Stream.of(
                arguments("", "t.csv: it is empty or has no header"),
                arguments("Title\npool,sold\na,1", "t.csv line 2: the header lacks the column sold_kw"),
                arguments("pool,sold_kw,Pool\na,1,b", "line 1: the header has the column \"pool\" twice"),
                arguments(
                        "pool,sold_kw,note\r\n\r\na,1,\"two\nlines\"\r\nb,NaN",
                        "line 5, column sold_kw: \"NaN\" is not a number"),
                arguments("pool,sold_kw,note\ra,1,\"two\rlines\"\rb,NaN", "line 4, column sold_kw"),
                arguments(
                        "pool,sold_kw,note\na,1,\"\nb,2,\"\nc,3,",
                        "line 2: a quote that opens here takes in the rows up to line 3"),
                arguments("pool;note;sold_kw\r\na;\"big;1\r\nb;;2\r\nc;19\";3", "takes in the rows up to line 4"),
                arguments("pool,sold_kw,note,band_pct\na,1,\"big\nb,2,19\"", "takes in the rows up to line 3"),
                arguments("pool,sold_kw\na,5d", "is not a number"),
                arguments("pool,sold_kw\na,1e999", "is not a number"),
                arguments("pool,sold_kw\na,1,5", "line 2: the row has 3 cells"),
                arguments("pool,sold_kw\na", "line 2, column sold_kw: the cell is empty"),
                arguments("pool,sold_kw\na,\"1,500\"", "may mark decimals or thousands"),
                arguments("pool;sold_kw\na;48.717", "may mark decimals or thousands"),
                arguments("pool;sold_kw\na;1,5\nb;1.500", "line 3, column sold_kw: \"1.500\" has a '.'"),
                arguments("pool,sold_kw\na,1\n\"b,2\nc,3", "line 3: a quote is not closed"),
                arguments("pool,sold_kw\na,1\na,2", "line 3, column pool: a is a duplicate of line 2"),
                arguments("pool,sold_kw\na,1\nA,2", "letter case does not set two apart"),
                arguments(
                        "pool,sold_kw,\na,1,5", "line 2: a decimal comma may have pushed \"5\" into a column with no"),
                arguments("pool,sold_kw,note\na,1,5,", "pushed \"5\" into the column note"),
                arguments("pool,sold_kw\na,1\nTotal,1", "a spreadsheet's sum"),
                arguments("pool,sold_kw\n../a,1", "cannot name a pool"),
                arguments("pool,sold_kw\na," + "1".repeat(100_000), "a cell is longer than"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource
    void aWrongTableIsRefusedByPlaceAndCause(String text, String message) {
        assertThatThrownBy(() -> pools(text)).isInstanceOf(InputException.class).hasMessageContaining(message);
    }

    static Stream<Arguments> aWrongUnitIsRefused() {
        return Stream.of(
                arguments("u1,p,m,cloud,5,5,9", "line 3, column unit: \"u1\" is a duplicate of line 2"),
                arguments("u2,q,m,cloud,5,5,9", "column pool: \"q\" is an unknown pool"),
                arguments("u2,p,m,cloud,-5,5,9", "column discharge_kw: -5 is negative"),
                arguments("u2,p,m,cloud,5,0,9", "column charge_kw: 0 is out of range"),
                arguments(
                        "u2,p,M,cloud,5,5,9",
                        "line 3, column maker: \"M\" differs from \"m\" (line 2) only in letter case"),
                arguments("u2,p,m,wifi,5,5,9", "Use one of: cloud, direct."),
                arguments("=cmd(),p,m,cloud,5,5,9", "taken for a formula"),
                arguments("u\u200B2,p,m,cloud,5,5,9", "invisible character"),
                arguments("u2,p," + "m".repeat(65) + ",cloud,5,5,9", "column maker: the name has 65 characters"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource
    void aWrongUnitIsRefused(String row, String message) {
        FleetRow.Parser parser = new FleetRow.Parser("p"::equals);
        StringReader text = new StringReader(FLEET + "u1,p,m,Direct,5,5,9\n" + row);

        assertThatThrownBy(() -> Table.read("t.csv", text, FleetRow.COLUMNS, parser::parse))
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "u1,5,13,5",
                "u1,7,5,13.5",
                "u1,7,5,13,",
                "u1,7,5,2000,,,",
                "u1,7,5,13,,a note",
                "u1,7,5,,,,\nu2,5,5,,,",
                "u1,5,13,5\nu2,5,13,5"
            })
    void aDecimalCommaThatShiftsCellsIntoOptionalColumnsIsRefused(String rows) {
        assertThatThrownBy(() -> owners(rows)).hasMessageContainingAll("t.csv line 2", "decimal comma");
    }

    @Test
    void numbersThatNoDecimalCommaCanExplainAreOwners() {
        assertThat(owners("u1,5,13,10042\nu2,5.0,13.0,7\nu3,5,13,7,active\nu4,5,13\nu5,5,13,Ada"))
                .containsExactly("10042", "7", "7", "Ada");
        assertThat(owners("u1,5,13,Ada,,,\nu2,5,13,,,,")).containsExactly("Ada");
    }

    @ParameterizedTest
    @ValueSource(strings = {"#N/A", "#REF!", "#NAME?", "#NV", "#WERT!", "M\uFFFDller"})
    void whatALookupOrAnEncodingSpoiltIsNoOwnerUnlessItWasEnrolled(String owner) {
        assertThatThrownBy(() -> owners("u1,5.0,13.0," + owner)).hasMessageContaining("Fill in the name again");

        List<String> read = new ArrayList<>(owners("u1,5.0,13.0,#4711"));
        Table.read(
                "t.csv",
                new StringReader("owner,superseded\n" + owner),
                List.of("owner"),
                row -> read.add(row.name("owner")));
        assertThat(read).containsExactly("#4711", owner);
    }

    @Test
    void spellingsOfOneNameFoldAlike() {
        assertThat(Names.folded("MU\u0308LLER  AG")).isEqualTo(Names.folded("M\u00fcller AG"));
        assertThat(Names.folded("Muller AG")).isNotEqualTo(Names.folded("M\u00fcller AG"));
    }

    @Test
    void aFileThatIsNotUtf8OrIsCutShortIsRefused() throws IOException {
        String late = "pool\n" + "a\n".repeat(20_000) + "Süd\n";
        for (byte[] bytes :
                List.of("pool\nSüd\n".getBytes(ISO_8859_1), late.getBytes(ISO_8859_1), "pool\n".getBytes(UTF_16))) {
            Path file = Files.write(folder.resolve("t.csv"), bytes);
            assertThatThrownBy(() -> Table.read(file, List.of("pool"), _ -> {})).hasMessageContaining("UTF-8");
        }
        Path packed = folder.resolve("t.csv.gz");
        try (TableWriter table = TableWriter.create(packed, List.of("pool"))) {
            for (int i = 0; i < 50_000; i++) {
                table.whole(i).endRow();
            }
        }
        Files.write(packed, Arrays.copyOf(Files.readAllBytes(packed), (int) Files.size(packed) / 2));
        assertThatThrownBy(() -> Table.read(packed, List.of("pool"), _ -> {})).hasMessageContaining("a whole file");
    }

    @Test
    void whatIsWrittenReadsBack() {
        Path file = folder.resolve("new/fleet.csv.gz");
        FleetRow unit = new FleetRow("Müller, \"Hof\"; 2", "p", "m", FleetRow.Link.DIRECT, 5_001, 1, 2_000_000_000);
        try (TableWriter table = TableWriter.create(
                file,
                Stream.concat(FleetRow.ALL_COLUMNS.stream(), Stream.of("token")).toList())) {
            unit.writeTo(table).whole(Long.MAX_VALUE - 1).endRow();
        }
        List<Object> read = new ArrayList<>();
        Table.read(
                file,
                FleetRow.COLUMNS,
                row -> read.addAll(
                        List.of(new FleetRow.Parser(_ -> true).parse(row), row.whole("token", 0, Long.MAX_VALUE))));

        assertThat(read).containsExactly(unit, Long.MAX_VALUE - 1);
    }

    @Test
    void textNeverBecomesAFormulaButNumbersStayNumbers() {
        StringWriter out = new StringWriter();
        try (TableWriter table = new TableWriter(out, List.of())) {
            table.text("=1+1")
                    .text("a;=1")
                    .whole(-3)
                    .number(-1e-5)
                    .number(Double.NaN)
                    .number(2e7)
                    .endRow();
        }
        assertThat(out).hasToString("'=1+1,\"a;'=1\",-3,-0.00001,,20000000\n");
    }

    private static List<String> owners(String rows) {
        List<String> owners = new ArrayList<>();
        Table.read("t.csv", new StringReader("unit,kw,kwh,owner,standing,note\n" + rows), List.of("unit"), row -> {
            row.number("kw", 0, 100, 0);
            row.number("kwh", 0, 100, 0);
            if (row.has("owner")) {
                owners.add(row.name("owner"));
            }
            row.text("standing", "active");
        });
        return owners;
    }

    private static List<PoolRow> pools(String text) {
        List<PoolRow> pools = new ArrayList<>();
        PoolRow.Parser parser = new PoolRow.Parser();
        Table.read("t.csv", new StringReader(text), PoolRow.COLUMNS, row -> pools.add(parser.parse(row)));
        return pools;
    }

    /** A node reads some as it starts, and must not stop at one that it has run with. */
    @Test
    void aTableThatChangesNoFleetMayHaveATitleOfManyCells() {
        var pools = new ArrayList<String>();
        Table.read(
                "t.csv",
                new StringReader("Point list,revision 3\npool,sold_kw\na,1\n"),
                List.of("pool"),
                row -> pools.add(row.text("pool")));
        assertThat(pools).containsExactly("a");
    }
}
