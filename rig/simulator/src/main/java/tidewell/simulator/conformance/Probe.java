package tidewell.simulator.conformance;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import tidewell.agent.Agent;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Receipt;
import tidewell.protocol.unit.Receipts;
import tidewell.protocol.unit.Report;

/** What the rules are tested with: commands to the agent, and waiting for what it then reports. */
final class Probe {
    private static final long ANSWER_MILLIS = 6_000;
    private static final long RECONNECT_MILLIS = 15_000;

    /** Long enough for a command to reach the unit before its next report is made. */
    private static final long SETTLE_MILLIS = 600;

    /** A unit that reports seldom is commanded this long before a report, so that the report finds the hold running. */
    private static final long LEAD_MILLIS = 1_000;

    private static final long LONGEST_GAP_MILLIS = 60_000;

    final Ports ports;
    final StandIn nodes;
    final int watts;
    final Subject subject;

    private final String firstNode;
    private List<Integer> marks = List.of();
    private Optional<Boolean> charges = Optional.empty();
    private int way = 1;
    private long token = 10;
    private long epoch = 100;

    Probe(Ports ports, String firstNode, Subject subject, int watts) {
        this.ports = ports;
        this.nodes = ports.nodes;
        this.firstNode = firstNode;
        this.subject = subject;
        this.watts = watts;
    }

    static long stampOf(Report report) {
        return Stamp.of(report.getEpoch(), report.getRevision());
    }

    static long stampOf(DeliveryRecord record) {
        return Stamp.of(record.getEpoch(), record.getRevision());
    }

    static List<Long> recordsIn(Report report) {
        return report.getRecordsList().stream().map(Probe::stampOf).toList();
    }

    static Optional<DeliveryRecord> recordOf(long stamp, Report report) {
        return report.getRecordsList().stream()
                .filter(record -> stampOf(record) == stamp)
                .findFirst();
    }

    /** Switches the unit on, and waits for its first report. */
    Optional<Report> boot() throws InterruptedException {
        int from = nodes.heard().size();
        subject.powerOn(firstNode);
        return nodes.await(subject.bootMillis(), () -> {
            subject.requireRunning();
            return nodes.heard().stream().skip(from).findFirst().map(StandIn.Heard::report);
        });
    }

    /** Returns the first report of the new boot. */
    Report reboot() throws InterruptedException {
        subject.powerOff();
        return bootAgain();
    }

    /** The same, once it is off. */
    Report bootAgain() throws InterruptedException {
        ports.cut();
        ports.mend();
        Report first = boot().orElseThrow(() -> Finding.broken("it did not report again after a power cut"));
        nextReport();
        return first;
    }

    static int periodMillis(Report report) {
        return report.getPeriodMs() == 0 ? Agent.REPORT_PERIOD_MILLIS : report.getPeriodMs();
    }

    long answerMillis() {
        return ANSWER_MILLIS + slownessMillis();
    }

    long reconnectMillis() {
        return RECONNECT_MILLIS + slownessMillis();
    }

    /** The further patience that is owed to a unit which states a long period. */
    private long slownessMillis() {
        int periodMillis =
                Math.clamp(periodMillis(nodes.last().report()), Agent.REPORT_PERIOD_MILLIS, Agent.MAX_PERIOD_MILLIS);
        return 2L * (periodMillis - Agent.REPORT_PERIOD_MILLIS);
    }

    long token() {
        return token;
    }

    long raiseToken() {
        return ++token;
    }

    /** The stamp of a revision of an epoch that is higher than all before. */
    long nextEpoch(int revision) {
        return Stamp.of(++epoch, revision);
    }

    /** A command that the agent has no reason to refuse. It waits out the maker's gap, which could hide a flaw. */
    Command.Builder command(int holdMillis) throws InterruptedException {
        StandIn.Heard last = nodes.last();
        long gapMillis = Integer.toUnsignedLong(last.report().getGapLeftMs());
        if (gapMillis > LONGEST_GAP_MILLIS) {
            throw Finding.untested("its command gap is over " + LONGEST_GAP_MILLIS / 1000 + " s");
        }
        long periodMillis = Math.clamp(periodMillis(last.report()), 1, Agent.MAX_PERIOD_MILLIS);
        // The gap is counted on the unit's clock, which may be slow.
        long sinceMillis = Math.max(StandIn.nowMillis() - last.atMillis(), gapMillis + gapMillis / 100);
        long dueMillis =
                last.atMillis() + sinceMillis + Math.max(0, periodMillis - LEAD_MILLIS - sinceMillis % periodMillis);
        Thread.sleep(Math.max(0, dueMillis - StandIn.nowMillis()));
        return commandNow(holdMillis);
    }

    /** What the unit's clock reads now, less the time that its last report was on its way. */
    long clockMillis() {
        StandIn.Heard last = nodes.last();
        return last.report().getClockMs() + StandIn.nowMillis() - last.atMillis();
    }

    Command.Builder commandNow(int holdMillis) {
        return Command.newBuilder()
                .setSlot(StandIn.SLOT)
                .setBootId(nodes.last().report().getBootId())
                .setApplyByMs(clockMillis() + ANSWER_MILLIS)
                .setSetpointW(setpointWatts())
                .setHoldMs(holdMillis);
    }

    Command.Builder command() throws InterruptedException {
        return command(Agent.MAX_HOLD_MILLIS);
    }

    int firstHolder() {
        return nodes.holders().getFirst();
    }

    void send(int node, long withToken, long stamp, Command.Builder command) {
        var commands = Commands.newBuilder()
                .setToken(withToken)
                .setEpoch(Stamp.epoch(stamp))
                .setRevision(Stamp.revision(stamp))
                .addCommands(command);
        nodes.send(node, Downlink.newBuilder().setCommands(commands));
    }

    void send(long stamp, Command.Builder command) {
        send(firstHolder(), token, stamp, command);
    }

    long otherBootId() {
        return nodes.last().report().getBootId() ^ (1L << 1);
    }

    void sendReceipt(long stamp) {
        sendReceipt(stamp, nodes.last().report().getBootId());
    }

    void sendReceipt(long stamp, long bootId) {
        var receipt = Receipt.newBuilder()
                .setSlot(StandIn.SLOT)
                .setBootId(bootId)
                .setEpoch(Stamp.epoch(stamp))
                .setRevision(Stamp.revision(stamp));
        nodes.send(
                firstHolder(),
                Downlink.newBuilder().setReceipts(Receipts.newBuilder().addReceipts(receipt)));
    }

    /** A step toward some other rule, which cannot be tested if this fails. */
    Report apply(long stamp, Command.Builder command) throws InterruptedException {
        send(stamp, command);
        return await(answerMillis(), report -> stampOf(report) == stamp)
                .orElseThrow(() -> Finding.untested("it did not apply a good command"));
    }

    /** Applies a new epoch and acknowledges all before it, so that no old record hides a new one. Returns its stamp. */
    long applyAfresh(int holdMillis) throws InterruptedException {
        long stamp = nextEpoch(0);
        apply(stamp, command(holdMillis));
        sendReceipt(stamp - 1);
        return stamp;
    }

    /**
     * Finds the setpoints that mark a command which must be refused: one in each direction, if the agent applies it in a good
     * command. To refuse any other would prove nothing.
     */
    List<Integer> marks() throws InterruptedException {
        if (marks.isEmpty()) {
            List<Integer> found = charges() ? List.of(mark(), -mark()) : List.of(mark());
            if (!applies(mark())) {
                throw Finding.untested("it did not apply a good command");
            }
            marks = found;
        }
        return marks;
    }

    private int mark() {
        return watts - watts / 10;
    }

    private boolean charges() throws InterruptedException {
        if (charges.isEmpty()) {
            charges = Optional.of(applies(-mark()));
        }
        return charges.orElseThrow();
    }

    /** That of a {@link #command}. */
    int setpointWatts() {
        return way * watts;
    }

    /** Discharging comes last, as other rules need it, and is judged though it cannot charge. */
    void inEachDirection(Rule.Test test) throws InterruptedException {
        if (charges()) {
            way = -1;
            try {
                test.run(this);
            } finally {
                way = 1;
            }
        }
        test.run(this);
        if (!charges()) {
            throw Finding.untested("it did not apply a good command to charge");
        }
    }

    /** A refusal proves nothing of an agent that has begun to refuse everything. */
    void expectObedience() throws InterruptedException {
        apply(nextEpoch(0), command());
    }

    private boolean applies(int setpointWatts) throws InterruptedException {
        send(nextEpoch(0), command().setSetpointW(setpointWatts));
        return await(answerMillis(), report -> report.getSetpointW() == setpointWatts)
                .isPresent();
    }

    /** Sends a command that must be refused, once with each of these {@link #marks}, under stamps from this one up. */
    void expectRefusal(List<Integer> setpoints, long withToken, long stamp, Command.Builder command, String what)
            throws InterruptedException {
        for (int i = 0; i < setpoints.size(); i++) {
            send(firstHolder(), withToken, stamp + i, command.setSetpointW(setpoints.get(i)));
        }
        Finding.require(!setpoints.contains(settledReport().getSetpointW()), "it applied " + what);
    }

    Report expect(long timeoutMillis, Predicate<Report> test, String otherwise) throws InterruptedException {
        return await(timeoutMillis, test).orElseThrow(() -> Finding.broken(otherwise));
    }

    Report nextReport() throws InterruptedException {
        return await(answerMillis(), _ -> true).orElseThrow(() -> Finding.untested("it has stopped reporting"));
    }

    Report settledReport() throws InterruptedException {
        Thread.sleep(SETTLE_MILLIS);
        return nextReport();
    }

    /** The first report from now on that passes the test, as this node hears it. */
    Optional<Report> awaitAt(int node, long timeoutMillis, Predicate<Report> test) throws InterruptedException {
        int from = nodes.heard().size();
        return nodes.await(
                timeoutMillis,
                () -> nodes.heard().stream()
                        .skip(from)
                        .filter(heard -> heard.node() == node)
                        .map(StandIn.Heard::report)
                        .filter(test)
                        .findFirst());
    }

    Optional<Report> await(long timeoutMillis, Predicate<Report> test) throws InterruptedException {
        return awaitAt(firstHolder(), timeoutMillis, test);
    }
}
