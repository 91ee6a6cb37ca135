package tidewell.dispatch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidewell.dispatch.host.UnitLink;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Receipt;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** A link of one maker to one node, on which unit 0 reports. The unit's clock reads the bench's time plus an hour. */
public final class TestLink implements UnitLink {
    static final long UNIT_ORIGIN_MILLIS = 3_600_000;
    public static final String ANY_MAKER = "";

    public final List<Downlink> sent = new ArrayList<>();
    final List<String> rejections = new ArrayList<>();
    final List<String> greetedAgain = new ArrayList<>();
    long bootId = 7;
    boolean bridge;
    int roomBytes = Integer.MAX_VALUE;
    private final Bench bench;
    private final Bench.Node node;
    private final String maker;

    public TestLink(Bench bench, int node, String maker) {
        this.bench = bench;
        this.node = bench.node(node);
        this.maker = maker;
    }

    /** Reports with records for revision 0 of these epochs. */
    public TestLink report(long... epochs) {
        var report = Report.newBuilder();
        Arrays.stream(epochs)
                .forEach(epoch -> report.addRecords(DeliveryRecord.newBuilder().setEpoch(epoch)));
        return send(report);
    }

    public void reportApplied(long epoch, int revision) {
        send(Report.newBuilder().setEpoch(epoch).setRevision(revision));
    }

    public TestLink send(Report.Builder report) {
        report.setBootId(bootId).setClockMs(UNIT_ORIGIN_MILLIS + bench.time.nowMillis());
        node.replica.reports(
                this, Reports.newBuilder().addReports(report).build().toByteString(), node.nowMillis());
        return this;
    }

    public List<Commands> commands() {
        return sent.stream()
                .filter(Downlink::hasCommands)
                .map(Downlink::getCommands)
                .toList();
    }

    public List<Long> receiptEpochs() {
        return sent.stream()
                .flatMap(message -> message.getReceipts().getReceiptsList().stream())
                .map(Receipt::getEpoch)
                .toList();
    }

    @Override
    public boolean speaksFor(Unit unit) {
        return maker.equals(ANY_MAKER) || unit.getMaker().equals(maker);
    }

    @Override
    public boolean isBridge() {
        return bridge;
    }

    @Override
    public boolean congested() {
        return false;
    }

    @Override
    public void send(Downlink message) {
        sent.add(message);
    }

    @Override
    public void greetAgain(Hello hello) {
        greetedAgain.addAll(hello.getUnitsList());
    }

    @Override
    public boolean affords(int keptBytes) {
        return keptBytes <= roomBytes;
    }

    @Override
    public void reject(String reason) {
        rejections.add(reason);
    }
}
