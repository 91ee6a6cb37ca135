package tidewell.verification.pool;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tidewell.agent.Agent;
import tidewell.agent.Journal;
import tidewell.agent.MemoryJournal;
import tidewell.agent.Outcome;
import tidewell.protocol.Commanding;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Report;
import tidewell.verification.world.Crystal;
import tidewell.verification.world.Timeline;
import tidewell.verification.world.Weather;

/** One unit: the production agent, a battery, a clock, and the link each way. */
final class Site {
    static final Weather USUAL_LINK = new Weather(20_000, 90_000, 0, 0, 0);

    private static final int JOURNAL_RECORDS = 1_000;

    /** A clock that counts from boot starts about here every time, so an old deadline looks good to a new boot. */
    private static final long MAX_BOOT_CLOCK_MILLIS = 5_000;

    final int slot;
    final Battery battery;
    Weather up = USUAL_LINK;
    Weather down = USUAL_LINK;

    private final Timeline timeline;
    private final Audit audit;
    private final BiConsumer<Site, Report> uplink;
    private final Meter meter;
    private final Journal journal = new WatchedJournal();
    private final List<Commands> everSent = new ArrayList<>();
    private final List<DeliveryRecord> reportedOpen = new ArrayList<>();
    private @Nullable Agent agent;
    private Crystal crystal;

    Site(int slot, Timeline timeline, Audit audit, BiConsumer<Site, Report> uplink) {
        this(slot, Meter.EXACT, timeline, audit, uplink);
    }

    Site(int slot, Meter meter, Timeline timeline, Audit audit, BiConsumer<Site, Report> uplink) {
        this.meter = meter;
        this.slot = slot;
        this.timeline = timeline;
        this.audit = audit;
        this.uplink = uplink;
        battery = new Battery(
                timeline, meter, slot % 3 != 0, watts -> audit.truth.powerChanged(watts, timeline.nowMicros()));
        crystal = Crystal.draw(timeline, 0);
    }

    void start() {
        boot();
        timeline.after(
                timeline.random().nextInt(Agent.REPORT_PERIOD_MILLIS),
                () -> timeline.every(Agent.REPORT_PERIOD_MILLIS, this::report));
        if (!meter.equals(Meter.EXACT)) {
            timeline.every(Agent.LOOK_PERIOD_MILLIS, this::look);
        }
    }

    /** Does nothing if the unit runs. */
    void boot() {
        if (agent == null) {
            crystal = Crystal.draw(timeline, timeline.random().nextLong(MAX_BOOT_CLOCK_MILLIS));
            agent = new Agent(timeline.random().nextLong() | 1, battery, journal);
        }
    }

    void trip() {
        agent = null;
        battery.trip();
        reportedOpen.forEach(open -> audit.recorded.interrupted(slot, open));
        reportedOpen.clear();
    }

    /**
     * Breaks the fence's assumption until the next boot: the clock sticks at an earlier time, under the same boot id.
     */
    void stickClockAt(long trueMicros) {
        crystal = new Crystal(trueMicros, crystal.millisAt(trueMicros), 0);
    }

    void sendDown(Downlink message, long sentMicros) {
        if (message.hasCommands()) {
            everSent.add(message.getCommands());
        }
        down.carry(timeline, sentMicros, () -> receive(message));
    }

    List<Commands> everSent() {
        return everSent;
    }

    /** Hands the unit some of the commands that it was sent, lost ones too, in any order. */
    void replay(int count) {
        for (int i = 0; i < count && !everSent.isEmpty(); i++) {
            handle(everSent.get(everSent.size() - (int) timeline.spread(1, everSent.size())));
        }
    }

    void replayAll() {
        everSent.forEach(this::handle);
    }

    /** The unit learns the newest token, from a command that it must refuse. */
    void hearLastTooLate() {
        var late = everSent.getLast().toBuilder();
        late.getCommandsBuilder(0).setApplyByMs(0);
        handle(late.build());
    }

    /** Hands the unit every keep-alive that it was sent, as if its deadline were far off. */
    void replayKeepAlivesInTime() {
        for (Commands sent : everSent) {
            if (Commanding.isKeepAlive(sent.getCommands(0))) {
                var timely = sent.toBuilder();
                timely.getCommandsBuilder(0).setApplyByMs(Long.MAX_VALUE);
                handle(timely.build());
            }
        }
    }

    boolean drained() {
        return agent != null && agent.drained();
    }

    private void receive(Downlink message) {
        handle(message.getCommands());
        for (var receipt : message.getReceipts().getReceiptsList()) {
            if (agent != null) {
                agent.stored(Stamp.of(receipt.getEpoch(), receipt.getRevision()));
            }
        }
    }

    private void handle(Commands commands) {
        long stamp = Stamp.of(commands.getEpoch(), commands.getRevision());
        for (Command command : commands.getCommandsList()) {
            if (agent != null) {
                var outcome = agent.handle(commands.getToken(), stamp, command, nowMillis());
                audit.handled(slot, commands, outcome, crystal.rate() > 0);
                if (outcome == Outcome.APPLIED) {
                    audit.fence.applied(slot, commands, command, nowMillis(), agent.holdEndsMillis());
                    timeline.after((agent.holdEndsMillis() - nowMillis()) * 1_002L / 1_000 + 1, this::expire);
                }
            }
        }
    }

    private void expire() {
        if (agent != null) {
            agent.expire(nowMillis());
        }
    }

    private void look() {
        if (agent != null) {
            agent.look(nowMillis());
        }
    }

    private void report() {
        if (agent != null) {
            Report report = agent.report(slot, nowMillis());
            if (report.hasOpenRecord()) {
                reportedOpen.add(report.getOpenRecord());
            }
            uplink.accept(this, report);
        }
    }

    private long nowMillis() {
        return crystal.millisAt(timeline.nowMicros());
    }

    private final class WatchedJournal implements Journal {
        private final Journal kept = new MemoryJournal(JOURNAL_RECORDS);

        @Override
        public void append(DeliveryRecord record) {
            audit.recorded.made(slot, record);
            reportedOpen.clear();
            kept.append(record);
        }

        @Override
        public long token() {
            return kept.token();
        }

        @Override
        public void saveToken(long token) {
            kept.saveToken(token);
        }

        @Override
        public int room() {
            return kept.room();
        }

        @Override
        public Collection<DeliveryRecord> records() {
            return kept.records();
        }

        @Override
        public void forgetThrough(long stamp) {
            kept.forgetThrough(stamp);
        }
    }
}
