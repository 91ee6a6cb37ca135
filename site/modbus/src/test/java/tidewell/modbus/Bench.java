package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidewell.agent.Agent;
import tidewell.agent.DirectUnit;
import tidewell.agent.MemoryJournal;
import tidewell.modbus.driver.Bus;
import tidewell.modbus.sunspec.SunSpecDriver;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.ShardHolders;
import tidewell.protocol.unit.Welcome;

/** A run of the agent on a modelled inverter, with the calls that {@link Site} makes, in virtual time. */
final class Bench {
    /** The modelled register has no noise, so the battery is now and then asked for this much less. */
    static final int NUDGE_WATTS = 25;

    static final Options STEADY = new Options(5_000, true, false, Options.Control.STEADY).withNoSurplusLoads();

    final ModelledInverter device;
    final ModbusInverter inverter;
    final MemoryJournal journal;
    final DirectUnit unit;
    final List<String> complaints = new ArrayList<>();
    final List<String> warnings = new ArrayList<>();
    private final List<Integer> batteryWattsByStep = new ArrayList<>();
    Report report = Report.getDefaultInstance();
    private long pollDueMillis;
    private long epoch;

    Bench(ModelledInverter device) {
        this(device, true);
    }

    Bench(ModelledInverter device, boolean setpointHasSun) {
        this(device, setpointHasSun, false);
    }

    Bench(ModelledInverter device, boolean setpointHasSun, boolean hasCommandGap) {
        this(device, null, new Options(5_000, setpointHasSun, hasCommandGap, Options.Control.UNKNOWN));
    }

    Bench(ModelledInverter device, @Nullable Bus meterBus, Options options) {
        this(device, device, meterBus, options);
    }

    /** @param bus leads to that device */
    Bench(ModelledInverter device, Bus bus, @Nullable Bus meterBus, Options options) {
        this(device, bus, meterBus, options, new MemoryJournal(1_000));
    }

    /** The agent starts again on its journal. */
    Bench restarted() {
        return new Bench(device, device, null, STEADY, journal);
    }

    private Bench(ModelledInverter device, Bus bus, @Nullable Bus meterBus, Options options, MemoryJournal journal) {
        this.device = device;
        epoch = journal.records().stream()
                .mapToLong(DeliveryRecord::getEpoch)
                .max()
                .orElse(0);
        this.journal = journal;
        inverter = sunSpec(bus, meterBus, options, () -> device.nowMillis, warnings::add);
        unit = new DirectUnit("u0", inverter, journal, () -> device.nowMillis);
        unit.receive(Downlink.newBuilder()
                .setWelcome(Welcome.newBuilder()
                        .addShards(ShardHolders.getDefaultInstance())
                        .addUnits(Admission.newBuilder().setUnit("u0").setSlot(0)))
                .build());
    }

    static ModbusInverter sunSpec(
            Bus bus, @Nullable Bus meterBus, Options options, LongSupplier clockMillis, Consumer<String> complaints) {
        var driver = new SunSpecDriver(bus, options.setpointHasSun(), clockMillis, complaints);
        return new ModbusInverter(driver, meterBus, options, clockMillis, new Random(1), complaints);
    }

    /** It knows its baseline. */
    static Bench ready(ModelledInverter device) {
        return ready(new Bench(device));
    }

    static Bench steady(ModelledInverter device) {
        return new Bench(device, null, STEADY);
    }

    static Bench ready(Bench bench) {
        bench.pass(8_000);
        return bench;
    }

    void pass(long millis) {
        for (long passed = 0; passed < millis; passed += 20) {
            device.pass(20);
            batteryWattsByStep.add(device.batteryWatts);
            unit.tick();
            if (device.nowMillis % Agent.LOOK_PERIOD_MILLIS == 0 && device.nowMillis >= pollDueMillis) {
                try {
                    inverter.poll();
                } catch (IOException failure) {
                    complaints.add(String.valueOf(failure.getMessage()));
                    pollDueMillis = device.nowMillis + 500;
                }
            }
            if (device.nowMillis % Agent.REPORT_PERIOD_MILLIS == 0) {
                report = unit.report().orElseThrow().getReports(0);
            }
        }
    }

    void command(int watts, int holdMillis) {
        var command = Command.newBuilder()
                .setBootId(report.getBootId())
                .setApplyByMs(device.nowMillis + 1_000)
                .setSetpointW(watts)
                .setHoldMs(holdMillis);
        unit.receive(Downlink.newBuilder()
                .setCommands(Commands.newBuilder().setToken(1).setEpoch(++epoch).addCommands(command))
                .build());
    }

    /** A command every 2 s. */
    void keep(int watts, long millis) {
        for (long passed = 0; passed < millis; passed += 2_000) {
            command(watts, 4_000);
            pass(2_000);
        }
    }

    /** What the battery gave in each step of so long a time until now. */
    List<Integer> latestBatteryWatts(int millis) {
        return batteryWattsByStep.subList(batteryWattsByStep.size() - millis / 20, batteryWattsByStep.size());
    }

    /** With the falls between the records. */
    double countedJoules() {
        return journal.records().stream()
                .map(DeliveryRecord::getCounters)
                .mapToDouble(each -> each.getUpJ() + each.getFallUpJ() - each.getDownJ() - each.getFallDownJ())
                .sum();
    }

    /** The truth lies within the records' doubt, but for the fifth of a second by which a reading of so much is late. */
    void assertTruthWithinDoubt(int watts) {
        keep(0, 6_000);
        pass(6_000);
        assertThat(countedJoules()).isCloseTo(device.trueJoules, within(doubtJoules() + 0.2 * Math.abs(watts)));
    }

    /** How far the last report is from the truth, beyond its doubt. */
    int unstatedErrorWatts() {
        return Math.abs(report.getDeliveredW() - (device.batteryWatts - device.ownWatts)) - report.getDoubtW();
    }

    double doubtJoules() {
        return journal.records().stream()
                .mapToDouble(
                        record -> Integer.toUnsignedLong(record.getCounters().getDoubtJ()))
                .sum();
    }

    double recordedJoules() {
        return journal.records().stream()
                .mapToDouble(record -> record.getDeliveredW() * (record.getInForceMs() / 1_000.0))
                .sum();
    }
}
