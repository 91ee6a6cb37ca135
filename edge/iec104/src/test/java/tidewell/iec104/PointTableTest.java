package tidewell.iec104;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.dispatch.host.Offer;

class PointTableTest {
    private static final String HEADER = "pool,common_address,object_address,name,type,unit,scale,hold\n";

    @TempDir
    Path folder;

    private final FakePlant plant = new FakePlant();

    private PointTable table(String text) throws IOException {
        return PointTable.read(Files.writeString(folder.resolve("points.csv"), text));
    }

    private static Asdu command(int type, int commonAddress, String object) {
        return new Asdu(type, 1, Asdu.ACTIVATION, 0, commonAddress, ByteString.fromHex(object));
    }

    private List<Long> acceptedWatts() {
        return plant.accepted.stream().map(Offer::targetWatts).toList();
    }

    @ParameterizedTest
    @CsvSource({
        "50, MW, '', cdcc8c3f, 1100000",
        "49, MW, 0.01, 6aff, -1500000",
        "48, kW, 2000, 0040, 1000000",
        "50, W, -1, 00007a44, -1000"
    })
    void aSetpointIsReadInTheTablesTypeAndScale(int type, String unit, String scale, String value, long watts)
            throws IOException {
        var bench = Bench.started(
                plant, table(HEADER + "north,300,70000,setpoint,%d,%s,%s,\n".formatted(type, unit, scale)));
        bench.send(command(type, 300, "701101" + value + "00"));
        assertThat(acceptedWatts()).containsExactly(watts);
        bench.send(command(type == 49 ? 48 : 49, 300, "701101000000"));
        assertThat(bench.causes(type == 49 ? 48 : 49)).containsExactly(Asdu.UNKNOWN_TYPE | 0x40);
    }

    @Test
    void poolsThatShareAnAddressAnswerOneInterrogation() throws IOException {
        var bench = Bench.started(plant, table(HEADER + """
                north,9,1,delivery,13,MW,,
                north,9,2,ready,3,,,
                north,9,3,gradient_up,11,MW/min,0.1,
                south,9,4,delivery,9,MW,0.5,
                south,9,5,available_up,11,W,,
                """));
        bench.send(Bench.interrogation(9));
        bench.run(10);
        assertThat(bench.causes(Asdu.INTERROGATION)).containsExactly(Asdu.CONFIRMATION, Asdu.TERMINATION);
        assertThat(bench.asdus().stream()
                        .filter(asdu -> asdu.cause() == Asdu.INTERROGATED)
                        .map(asdu -> asdu.type() + " "
                                + HexFormat.of().formatHex(asdu.objects().toByteArray())))
                .containsExactly(
                        "3 02000002", "11 030000680100", "13 0100000000803e00", "9 04000000c000", "11 050000ff7f01");
    }

    @Test
    void theListIsATableThatGivesItself() throws IOException {
        var pools = List.of(new PointsCommand.Pool("north", 1, false), new PointsCommand.Pool("south", 7, true));
        var first = new StringWriter();
        PointsCommand.write(table(HEADER + "north,300,5,setpoint,61,MW,20,yes\n"), pools, first);
        var second = new StringWriter();
        PointsCommand.write(table(first.toString()), pools, second);
        assertThat(second.toString()).isEqualTo(first.toString()).contains("north,300,5,setpoint,control,48,61,MW");
    }

    @Test
    void aPoolWhoseObjectsMeetAnothersIsNotServed() throws IOException {
        var bench = Bench.started(plant, table(HEADER + "south,1,1,setpoint,,,,\n"));
        bench.send(Bench.setpoint(1, 5));
        assertThat(acceptedWatts()).as("south counts offtake as positive").containsExactly(-5_000L);
        assertThat(bench.complaints).anyMatch(complaint -> complaint.contains("north is not served"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            north,1,1,power,,,,       | taken by an earlier row
            south,1,1,power,,,,       | taken by an earlier row
            north,2,2,power,,,,       | all rows of a pool the same
            north,1,2,power,50,,,     | one of the types
            north,1,2,power,9,,,      | full scale
            north,1,2,power,,MWh,,    | no unit of power
            north,1,2,power,,,,yes    | only a setpoint
            north,1,2,Leistung,,,,    | is not known
            """)
    void aWrongRowIsNamed(String row, String cause) {
        assertThatThrownBy(() -> table(HEADER + "north,1,1,setpoint,,,,\n" + row))
                .hasMessageContainingAll("line 3", cause);
    }
}
