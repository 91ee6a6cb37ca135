package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A unit's connection, group and tags. */
@Tag("slow")
class LabelsTest extends DeskFixture {
    private static final String UNITS = "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh";

    @BeforeEach
    void enrol() throws IOException {
        assertThat(run("units", "apply", file(UNITS + """
,Connection ID,Group,Tag Feeder,tag_zip
a,north,acme,cloud,5,5,10,541448820000000017,g1,F 7,01067
b,north,acme,cloud,5,5,10,541448820000000017,g2,F 7,
c,south,acme,cloud,5,5,10,,g1,,80331
"""))).contains("3 enrolled");
    }

    private List<String> listed(String... options) {
        return run(Stream.concat(Stream.of("units", "list"), Stream.of(options)).toArray(String[]::new))
                .lines()
                .skip(1)
                .map(line -> line.substring(0, line.indexOf(',')))
                .toList();
    }

    @Test
    void aListHasTheUnitsWithAllTheWantedValues() {
        assertThat(listed("--group", "g1")).containsExactly("a", "c");
        assertThat(listed("--connection-id", "541448820000000017")).containsExactly("a", "b");
        assertThat(listed("--group", "g1", "--tag", "feeder=F 7")).containsExactly("a");
        assertThat(listed("--tag", "zip=01067")).containsExactly("a");
        assertThat(listed("--connection-id", "(none)")).containsExactly("c");
        assertThat(listed("--group", "g3")).isEmpty();
    }

    @Test
    void aListGoesOnPastPagesWithNoWantedUnit() throws IOException {
        String rows = IntStream.range(0, 21_000)
                .mapToObj(i -> "u%d,north,acme,cloud,5,5,10,%s\n".formatted(i, i == 20_999 ? "g2" : "rest"))
                .collect(Collectors.joining());
        run("units", "apply", file(UNITS + ",group\n" + rows));

        assertThat(listed("--group", "g2")).containsExactly("b", "u20999");
    }

    @Test
    void aChangeLeavesTheOtherLabelsAndAListPutsThemAllBack() throws IOException {
        String before = run("units", "list");

        assertThat(run("units", "change", "a", "group=(none)", "tag_feeder=F8"))
                .contains("group g1 -> (none), tag_feeder F 7 -> F8");
        assertThat(run("units", "show", "a")).contains("541448820000000017", "F8", "01067");
        assertThat(run("units", "apply", file(before))).contains("1 changed, 2 unchanged");
        assertThat(run("units", "list")).isEqualTo(before);
    }

    @Test
    void theyGoWithAUnitThatMoves() {
        run("units", "move", "b", "--to", "south");
        while (!listed("south").contains("b")) {
            Thread.onSpinWait();
        }

        assertThat(listed("south", "--group", "g2")).containsExactly("b");
    }

    @Test
    void mistakesAreRefusedAndChangeNothing() throws IOException {
        String before = run("units", "list");
        String tags = IntStream.range(0, 31).mapToObj(i -> ",tag_" + i).collect(Collectors.joining());

        assertThat(run("units", "change", "b", "group=G1")).contains("refused", "letter case");
        assertThat(run("units", "apply", file("unit,connection_id\na,5.41449E+17\n")))
                .contains("refused", "shortened");
        assertThat(run("units", "apply", file("unit,group,EAN\na,g2,54\n")))
                .contains("refused", "meant as connection_id");
        assertThat(run("units", "apply", file("unit,tag_*\na,x\n"))).contains("refused", "a tag's name");
        assertThat(run("units", "apply", file("unit" + tags + "\na" + ",x".repeat(31))))
                .contains("refused", "32 different tags");
        assertThat(run("units", "apply", file("unit" + tags + "\na" + ("," + "x".repeat(60)).repeat(8))))
                .contains("refused", "500 bytes");
        assertThat(run("units", "list", "--tag", "feeder")).contains("refused", "feeder=F7");
        assertThat(run("units", "list")).isEqualTo(before);
    }
}
