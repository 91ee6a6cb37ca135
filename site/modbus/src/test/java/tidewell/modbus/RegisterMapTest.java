package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static tidewell.modbus.ModelledInverter.CONTROLS;
import static tidewell.modbus.ModelledInverter.EXTRA;
import static tidewell.modbus.ModelledInverter.RATINGS;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tidewell.modbus.driver.Bus;
import tidewell.modbus.sunspec.SunSpecDriver;

/** Register maps as real devices have them. */
class RegisterMapTest {
    private static final int PV = 0;

    private final ModelledInverter device = new ModelledInverter();

    private void assertNoDeliveryOf(int otherWatts, Bench bench) {
        bench.keep(2_000, 4_000);
        device.sunWatts = otherWatts;
        bench.keep(2_000, 30_000);
        assertThat(bench.report.getDeliveredW()).isCloseTo(device.batteryWatts - 300, within(40));
        bench.pass(12_000);
        assertThat(bench.recordedJoules()).isCloseTo(device.trueJoules, withinPercentage(2));
    }

    private void start() throws IOException, InterruptedException {
        new Startup(new Bench(device).inverter, () -> device.nowMillis, device::pass).awaitBaseline(5_000);
    }

    @ParameterizedTest
    @CsvSource({"2, -400", "3, 400", "4, -400", "5, 400", "6, 400", "65535, 400"})
    void noOtherPortsPowerIsDelivery(int type, int watts) {
        device.addStoragePortAnd(type);
        device.showsSun = true;
        assertNoDeliveryOf(watts, Bench.ready(device));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norThatOfAPortOrModelThatAppearsLater(boolean hadTheModel) {
        if (hadTheModel) {
            device.addStoragePortAnd();
        }
        var bench = Bench.ready(device);
        device.addStoragePortAnd(PV);
        device.showsSun = true;
        bench.pass(4_000);
        assertNoDeliveryOf(400, bench);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6, 11})
    void aPassingExceptionDoesNotEndTheMap(int code) {
        device.addPorts(1);
        device.beforeRead = address -> {
            if (address == EXTRA && device.nowMillis < 1_000) {
                throw new Bus.Refusal("busy", code);
            }
        };
        var bench = Bench.ready(device);
        bench.pass(2_000);
        assertThat(bench.complaints).contains("busy");
        assertNoDeliveryOf(400, bench);
    }

    @Test
    void aMapMayEndWithoutItsMarker() {
        device.beforeRead = address -> {
            if (address >= EXTRA) {
                throw new Bus.Refusal("illegal address", 2);
            }
        };
        var bench = Bench.ready(device);
        assertThat(bench.complaints).isEmpty();
        assertThat(bench.report.getBaselineW()).isEqualTo(300);
    }

    @Test
    void twoBanksAreSummed() {
        device.addTwoBanks();
        assertNoDeliveryOf(400, Bench.ready(device));
    }

    @Test
    void aHybridThatShowsOnlyItsPvTrackersIsRefused() {
        device.addModel(160, 48);
        assertThatThrownBy(this::start).hasMessageContaining("has a PV port");
    }

    @Test
    void twoInvertersInOneMapAreRefused() {
        device.put(EXTRA, 701, 153);
        assertThatThrownBy(this::start).hasMessageContaining("once each");
    }

    @Test
    void aScaleFactorDoesNotStandForItsPoint() {
        device.put(CONTROLS + 24, 0x8000, 0);
        Bench.ready(device).command(2_000, 4_000);

        assertThat(List.of(23, 24, 28)).map(at -> device.word(CONTROLS + at)).containsExactly(0, 0x8000, 46);
    }

    @Test
    void theGridOperatorsCapIsALimit() {
        device.put(CONTROLS + 14, 1, 20);
        assertThat(Bench.ready(device).report.getDischargeLimitW()).isEqualTo(1_000);
    }

    @ParameterizedTest
    @CsvSource({"0, 5000", "5000, 0"})
    void aWMaxOfZeroIsNotSetIfItsRatingIsZeroToo(int ratingWatts, int limitWatts) {
        device.put(RATINGS + 2, ratingWatts);
        device.put(RATINGS + 26, 0);
        assertThat(Bench.ready(device).report.getDischargeLimitW()).isEqualTo(limitWatts);
    }

    @Test
    void aBaseThatIsSilentIsPassedOver() {
        device.put(0, 0x5375, 0x6E53, 1, 66);
        device.beforeRead = address -> {
            if (address >= 40_000) {
                throw new IOException("timed out");
            }
        };
        assertThatThrownBy(new SunSpecDriver(device, true, () -> 0, _ -> {})::inspect)
                .hasMessageStartingWith("it has the SunSpec models [1],");
    }

    @Test
    void aStartOutlastsABusyDevice() throws Exception {
        device.failingFrom = 3;
        device.failingCalls = 4;
        start();
        assertThat(device.nowMillis).isBetween(7_000L, 12_000L);
    }

    /** Its looks differ in length, and the wait may end after any of them. */
    @ParameterizedTest
    @ValueSource(ints = {310, 320, 330, 340, 350, 360, 370, 380, 390})
    void aSlowDeviceIsCalledSo(int answerMillis) {
        device.beforeRead = _ -> device.pass(answerMillis);
        assertThatThrownBy(this::start).hasMessageContaining("too slowly");
    }

    @Test
    void aMissingPointIsNamed() {
        device.put(CONTROLS + 30, 0xFFFF);
        assertThatThrownBy(this::start).hasMessageContaining("no WSetEnaRvrt");
    }

    @Test
    void theHelpShowsOnlyDefaultsThatThereAre() {
        assertThat(new CommandLine(new SunSpecCommand()).getUsageMessage())
                .contains("Default: 400")
                .doesNotContainPattern("Default: *(\\[]|null)?\\R");
    }
}
