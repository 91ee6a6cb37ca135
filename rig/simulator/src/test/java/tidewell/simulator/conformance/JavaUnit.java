package tidewell.simulator.conformance;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tidewell.agent.Agent;
import tidewell.agent.DataSheet;
import tidewell.agent.DirectUnit;
import tidewell.agent.FileJournal;
import tidewell.agent.Inverter;
import tidewell.agent.StandbyLinks;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** The Java agent as a maker would embed it, on a stock MQTT client and a file journal, with hooks for flaws. */
final class JavaUnit implements Subject, Inverter {
    Consumer<Downlink.Builder> hearing = _ -> {};
    Consumer<Report.Builder> saying = _ -> {};
    Consumer<Reports.Builder> batching = _ -> {};
    UnaryOperator<List<String>> choosing = holders -> holders;
    UnaryOperator<Reports> marking = reports -> reports;
    long reportPeriodMillis = Agent.REPORT_PERIOD_MILLIS;
    DataSheet sheet = DataSheet.PLAIN;
    boolean keepsJournal = true;
    boolean needsLinkToEndHold;
    boolean tellsLosses = true;
    boolean outlivedByItsSetpoint;

    private final Path journal;
    private final Map<String, Mqtt5AsyncClient> links = new HashMap<>();
    private final StandbyLinks<Mqtt5AsyncClient> standby = new StandbyLinks<>();
    private @Nullable ScheduledExecutorService thread;
    private volatile int watts;
    private double joules;
    private long steeredMillis;
    private volatile boolean tripped;

    JavaUnit(Path journal) {
        this.journal = journal;
    }

    @Override
    public void powerOn(String node) {
        DirectUnit unit = boot();
        var running = new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
        thread = running;
        var _ = running.scheduleWithFixedDelay(
                () -> {
                    if (!needsLinkToEndHold) {
                        unit.tick();
                    }
                },
                0,
                20,
                TimeUnit.MILLISECONDS);
        var _ = running.scheduleAtFixedRate(
                () -> report(unit, unit::report, node, running), 0, reportPeriodMillis, TimeUnit.MILLISECONDS);
        var _ = running.scheduleWithFixedDelay(
                () -> {
                    if (tellsLosses) {
                        unit.reportLoss().ifPresent(loss -> report(unit, () -> Optional.of(loss), node, running));
                    }
                },
                0,
                Agent.LOOK_PERIOD_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    @Override
    public void trip(boolean now) {
        tripped = now;
    }

    @Override
    public void powerOff() {
        if (thread != null) {
            thread.close();
        }
        if (!outlivedByItsSetpoint) {
            steer(0);
        }
        links.values()
                .forEach(link -> link.disconnect().exceptionally(_ -> null).join());
        links.clear();
    }

    @Override
    public OptionalDouble trueWatts() {
        return OptionalDouble.of(watts);
    }

    @Override
    public int revertMillis() {
        return 0;
    }

    @Override
    public long bootMillis() {
        return 20_000;
    }

    @Override
    public void steer(int setpointWatts) {
        joules = deliveredJoules();
        steeredMillis = StandIn.nowMillis();
        watts = setpointWatts;
    }

    @Override
    public double deliveredJoules() {
        return joules + watts * (double) (StandIn.nowMillis() - steeredMillis) / 1000;
    }

    @Override
    public void read(Report.Builder report) {
        report.setDeliveredW(watts).setChargePct(50).setWithdrawn(tripped);
    }

    @Override
    public OptionalInt meterWatts() {
        return OptionalInt.of(watts);
    }

    JavaUnit with(DataSheet other) {
        sheet = other;
        reportPeriodMillis = other.leastPeriodMillis();
        return this;
    }

    private DirectUnit boot() {
        try {
            if (!keepsJournal) {
                Files.deleteIfExists(journal);
            }
            long originMillis = StandIn.nowMillis();
            return new DirectUnit(
                    "u",
                    sheet,
                    this,
                    FileJournal.open(journal, FileJournal.DEFAULT_CAPACITY),
                    () -> StandIn.nowMillis() - originMillis);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private void report(
            DirectUnit unit, Supplier<Optional<Reports>> source, String node, ScheduledExecutorService running) {
        links.values().removeIf(link -> !link.getState().isConnected());
        List<Mqtt5AsyncClient> up = (unit.holders().isEmpty() ? List.of(node) : choosing.apply(unit.holders()))
                .stream()
                        .map(address -> links.computeIfAbsent(address, _ -> dial(address, unit, running)))
                        .filter(link -> link.getState().isConnected())
                        .toList();
        if (!up.isEmpty()) {
            source.get().map(Reports::toBuilder).ifPresent(reports -> {
                saying.accept(reports.getReportsBuilder(0));
                batching.accept(reports);
                var posting = standby.post(reports.build(), up, StandIn.nowMillis());
                Reports sent = marking.apply(posting.reports());
                posting.links().forEach(link -> publish(link, "reports", sent));
            });
        }
    }

    private Mqtt5AsyncClient dial(String address, DirectUnit unit, ScheduledExecutorService running) {
        Mqtt5AsyncClient link = Mqtt5Client.builder()
                .serverHost(address.substring(0, address.indexOf(':')))
                .serverPort(Integer.parseInt(address.substring(address.indexOf(':') + 1)))
                .buildAsync();
        link.publishes(MqttGlobalPublishFilter.ALL, message -> hear(unit, link, message.getPayloadAsBytes()), running);
        link.connect()
                .thenRun(() -> publish(link, "hello", unit.hello()))
                .exceptionally(_ -> null)
                .join();
        return link;
    }

    private void hear(DirectUnit unit, Mqtt5AsyncClient link, byte[] payload) {
        try {
            Downlink.Builder message = Downlink.parseFrom(payload).toBuilder();
            hearing.accept(message);
            unit.receive(message.build());
            standby.heard(link, message.build(), StandIn.nowMillis())
                    .ifPresent(again -> publish(link, "reports", again));
        } catch (InvalidProtocolBufferException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private static void publish(Mqtt5AsyncClient link, String kind, MessageLite message) {
        var _ = link.publishWith()
                .topic("tidewell/v1/p/" + kind)
                .payload(message.toByteArray())
                .send();
    }
}
