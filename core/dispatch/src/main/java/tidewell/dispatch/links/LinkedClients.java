package tidewell.dispatch.links;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.fence.ClockPairs;
import tidewell.dispatch.host.UnitLink;
import tidewell.dispatch.records.DueReceipts;
import tidewell.dispatch.records.HandedRecords;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.state.RowPrefetch;
import tidewell.dispatch.wire.FormerRecords;
import tidewell.protocol.Layout;
import tidewell.protocol.Ledger;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Receipt;
import tidewell.protocol.unit.Receipts;

/** The clients that are linked to this replica, and the commands and receipts that go down their links. */
public final class LinkedClients {
    private static final int MAX_COMMANDS_PER_MESSAGE = 4_096;

    private static final int FETCHED_AT_ONCE = 128;

    /** A report with this many records is a backlog, which cannot wait for a command to carry its receipt. */
    public static final int BACKLOG_RECORDS = 8;

    /** One link, the units that have spoken on it, and the commands being gathered for it. */
    private static final class Client {
        final UnitLink link;
        final SlotTrust slotTrust;
        int lowestSlot = Integer.MAX_VALUE;
        int highestSlot = -1;
        /** Made when it is first needed, for a client of several units. */
        @Nullable
        CommandWriter writer;
        /** It has shown that it speaks for all units of some maker. */
        boolean ofMaker;

        private String cloud = "";

        Client(UnitLink link) {
            this.link = link;
            this.slotTrust = new SlotTrust(link);
        }

        CommandWriter writer() {
            writer = writer == null ? new CommandWriter() : writer;
            return writer;
        }

        int keptBytes() {
            return (writer == null ? 0 : writer.capacity()) + slotTrust.keptBytes();
        }

        /** What a link speaks for never changes. */
        boolean isCloud(String name) {
            if (!name.equals(cloud) && isOf(name)) {
                cloud = name;
            }
            return name.equals(cloud);
        }

        boolean isOf(String maker) {
            boolean is = link.speaksFor(Unit.newBuilder().setMaker(maker).build());
            ofMaker |= is;
            return is;
        }
    }

    /** One revision on its way out, and the clients for which a message of it has been begun. */
    private record Sending(
            long stamp,
            ByteString header,
            Shard slots,
            long echoMillis,
            int windowMillis,
            long byMillis,
            List<Client> unfinished) {}

    private final PoolState state;
    private final Ledger ledger;
    private final ClockPairs clocks = new ClockPairs();
    private final DueReceipts due;
    private final RowPrefetch ahead = new RowPrefetch();
    private final CommandWriter forSingleUnits = new CommandWriter();
    private final RetiredSlots retired = new RetiredSlots();
    private final Map<UnitLink, Client> clients = new LinkedHashMap<>();
    private @Nullable Client[] clientBySlot = new Client[0];
    /** For each unit, the lowest stamp that is still worth sending: none that it has, or that a later one replaces. */
    private long[] wantedFrom = {};

    /** Places in a revision's commands. */
    private int[] wanted = {};

    private Layout layout = new Layout(0, List.of());
    private long announcedBase;

    public LinkedClients(PoolState state, Ledger ledger) {
        this.state = state;
        this.ledger = ledger;
        due = new DueReceipts(state);
    }

    public void enrolled(List<Unit> changed) {
        clocks.grow(state.roster().size());
        due.grow(state.roster().size());
        wantedFrom = Arrays.copyOf(wantedFrom, state.roster().size());
        clientBySlot = Arrays.copyOf(clientBySlot, state.roster().size());
        for (Unit unit : changed) {
            Client client = clientBySlot[unit.getSlot()];
            if (client != null && !client.link.speaksFor(unit)) {
                clientBySlot[unit.getSlot()] = null;
            }
        }
    }

    public void layout(Layout next) {
        if (!next.equals(layout)) {
            layout = next;
            announce();
        }
    }

    public void announceIfRestored() {
        if (announcedBase != ledger.tokenBase()) {
            announce();
        }
    }

    private void announce() {
        announcedBase = ledger.tokenBase();
        var message =
                Downlink.newBuilder().setWelcome(layout.welcome(announcedBase)).build();
        clients.keySet().forEach(link -> link.send(message));
    }

    /**
     * @param rosterComplete whether this replica has all the units that its node knows of
     * @param inTouch whether it would have heard of any others
     */
    public void hello(UnitLink link, Hello hello, boolean rosterComplete, boolean inTouch) {
        Client client = clients.computeIfAbsent(link, Client::new);
        var welcome = layout.welcome(ledger.tokenBase());
        for (String name : hello.getUnitsList()) {
            var admission = Admission.newBuilder().setUnit(name);
            Optional<Unit> unit = state.roster()
                    .named(name)
                    .filter(found -> link.speaksFor(found)
                            || formerMakerOf(client, found.getSlot()).isPresent());
            if (unit.isPresent()) {
                client.isOf(unit.get().getMaker());
                welcome.addUnits(admission.setSlot(poolSlot(unit.get().getSlot())));
            } else if (rosterComplete) {
                welcome.addUnits(admission.setRefusal(Shards.NOT_ENROLLED));
            }
        }
        client.slotTrust.welcomed(hello, welcome.getLayoutVersion(), rosterComplete);
        link.affords(client.keptBytes());
        if (welcome.getUnitsCount() > 0 && !(rosterComplete && inTouch)) {
            var unsure = layout.unsureWelcome(ledger.tokenBase()).addAllUnits(welcome.getUnitsList());
            link.send(Downlink.newBuilder().setWelcome(welcome.clearUnits()).build());
            welcome = unsure;
        }
        link.send(Downlink.newBuilder().setWelcome(welcome).build());
    }

    /**
     * Takes a link's reports, and leaves in the batch only those that it may make. False if the link was closed for them.
     *
     * @param formerRecords is given the records of units that were once this client's
     */
    public boolean take(
            UnitLink link,
            ScannedReports batch,
            boolean rosterComplete,
            Consumer<FormerRecords> formerRecords,
            long readMillis) {
        Client client = clients.computeIfAbsent(link, Client::new);
        if (!link.affords(client.keptBytes())) {
            return false;
        }
        client.slotTrust.keepSureSlots(batch, state.roster(), rosterComplete, ledger, readMillis);
        if (RowPrefetch.suitsEachBatch(state.roster())) {
            fetch(batch);
        }
        if (!vouchesFor(client, batch)) {
            return false;
        }
        keepOwnSlots(client, batch, formerRecords, readMillis);
        takeOwn(client, batch, readMillis);
        return true;
    }

    private void fetch(ScannedReports batch) {
        ahead.clear();
        for (int index = 0; index < batch.count(); index++) {
            ahead.add(batch.slot(index));
        }
        fetchRows();
    }

    public void fetchAll() {
        ahead.takeAll(state.roster());
        fetchRows();
    }

    private void fetchRows() {
        ahead.fetch(clientBySlot);
        ahead.fetch(wantedFrom, 1);
        clocks.fetch(ahead);
        due.fetch(ahead);
    }

    /**
     * Whether a link's reports of sure slots may be read. If not, it is closed. A maker's is not closed for a slot of
     * another's, since the unit may just have been given away and the link carries all of its others.
     */
    private boolean vouchesFor(Client client, ScannedReports batch) {

        String cloud = batch.cloud();
        if (!cloud.isEmpty() && !client.isCloud(cloud)) {
            client.link.reject("this client is not the cloud that it names");
            return false;
        }
        int foreign = -1;
        for (int report = 0; report < batch.count() && !client.ofMaker; report++) {
            int slot = batch.slot(report);
            if (owns(client, slot)) {
                client.isOf(state.roster().unit(slot).getMaker());
            } else if (formerMakerOf(client, slot).isEmpty()) {
                foreign = slot;
            }
        }
        if (foreign >= 0 && !client.ofMaker) {
            client.link.reject("slot " + poolSlot(foreign) + " is not this client's unit");
            return false;
        }
        return true;
    }

    /** Of the reports of others' units, only the records of a unit that was once this client's are passed on. */
    private void keepOwnSlots(
            Client client, ScannedReports batch, Consumer<FormerRecords> formerRecords, long readMillis) {
        Receipts.Builder receipts = null;
        for (int index = 0; index < batch.count(); index++) {
            ReportRow report = batch.row(index);
            if (!isOwn(client, report)) {
                receipts = receipts == null ? Receipts.newBuilder() : receipts;
                takeFormer(client, report, receipts, formerRecords, readMillis);
            }
        }
        if (receipts != null) {
            send(client.link, receipts);
            batch.retain(index -> isOwn(client, batch.row(index)));
        }
    }

    private boolean isOwn(Client client, ReportRow report) {
        return owns(client, report.getSlot()) && !isBackWithOldRecords(client, report);
    }

    /** Such a cloud is still told the slot, since it needs that to hand in the records of its time. */
    private Optional<String> formerMakerOf(Client client, int slot) {
        String present = state.roster().unit(slot).getMaker();
        // Without TLS a client is of every maker.
        return state.formerMakersOf(slot).filter(client::isOf).max(Comparator.comparing(present::equals));
    }

    /**
     * A maker that gets a unit back counts as a former one until it has handed in the records of its earlier time. The
     * unit's receipts, which ride on commands too, are for those of the maker between.
     */
    private boolean isBackWithOldRecords(Client client, ReportRow report) {
        int slot = report.getSlot();
        if (!state.hasFormerMakers(slot) || report.getRecordsCount() == 0) {
            return false;
        }
        String maker = state.roster().unit(slot).getMaker();
        if (state.formerMakersOf(slot).noneMatch(maker::equals) || !client.isOf(maker)) {
            return false;
        }
        long stamp = report.oldestRecordStamp();
        return state.formerMakers()
                        .at(slot, stamp)
                        .filter(then -> then.getMaker().equals(maker))
                        .isPresent()
                || (state.isBeforeOwnCommands(slot, stamp, ledger.epochBase())
                        && state.formerMakersOf(slot).filter(client::isOf).allMatch(maker::equals));
    }

    private boolean owns(Client client, int slot) {
        return client.equals(clientBySlot[slot])
                || client.link.speaksFor(state.roster().unit(slot));
    }

    private void takeFormer(
            Client client,
            ReportRow report,
            Receipts.Builder receipts,
            Consumer<FormerRecords> formerRecords,
            long readMillis) {
        if (report.getRecordsCount() == 0) {
            return;
        }
        formerMakerOf(client, report.getSlot()).ifPresent(maker -> {
            var handed =
                    HandedRecords.sort(report.getSlot(), report.toRecords(), maker, false, state, ledger.epochBase());
            if (handed.storedThrough() != Stamp.NONE) {
                addReceipt(receipts, client, report.getSlot(), report.getBootId(), handed.storedThrough(), readMillis);
            }
            if (handed.next().getReport().getRecordsCount() > 0) {
                var next = handed.next().toBuilder();
                next.getReportBuilder()
                        .setMeterErrorPermille(report.getMeterErrorPermille())
                        .setRecordsFromReadings(report.getRecordsFromReadings());
                formerRecords.accept(next.build());
            }
        });
    }

    private void takeOwn(Client client, ScannedReports batch, long readMillis) {
        Receipts.Builder receipts = null;
        for (int index = 0; index < batch.count(); index++) {
            ReportRow report = batch.row(index);
            int slot = report.getSlot();
            if (!client.equals(clientBySlot[slot])) {
                clientBySlot[slot] = client;
                client.lowestSlot = Math.min(client.lowestSlot, slot);
                client.highestSlot = Math.max(client.highestSlot, slot);
            }
            clocks.add(slot, report.getBootId(), report.getClockMs(), readMillis);
            wantedFrom[slot] += report.stamp() == wantedFrom[slot] ? 1 : 0;
            due.heard(report);
            long stored = needsReceipt(report) ? due.answerTo(report, ledger.epochBase()) : Stamp.NONE;
            if (stored != Stamp.NONE) {
                receipts = receipts == null ? Receipts.newBuilder() : receipts;
                addReceipt(receipts, client, slot, report.getBootId(), stored, readMillis);
            }
        }
        if (receipts != null) {
            send(client.link, receipts);
        }
        retired.heard(client.link, batch, state, ledger.epochBase(), readMillis);
    }

    private void addReceipt(
            Receipts.Builder receipts, Client client, int slot, long bootId, long stamp, long nowMillis) {
        var receipt = Receipt.newBuilder()
                .setSlot(poolSlot(slot))
                .setBootId(bootId)
                .setEpoch(Stamp.epoch(stamp))
                .setRevision(Stamp.revision(stamp));
        if (client.slotTrust.mayGetPlainReceipt(slot, state.roster(), ledger, nowMillis)) {
            receipts.addReceipts(receipt);
        } else {
            receipts.addAddressed(receipt);
        }
    }

    private static void send(UnitLink link, Receipts.Builder receipts) {
        if (receipts.getReceiptsCount() + receipts.getAddressedCount() > 0 && !link.congested()) {
            link.sendSoon(Downlink.newBuilder().setReceipts(receipts).build());
        }
    }

    /** A unit with a setpoint in force will either get another command, with a receipt on it, or fall idle. */
    private static boolean needsReceipt(ReportRow report) {
        return report.getHoldLeftMs() <= 0 || report.getRecordsCount() >= BACKLOG_RECORDS;
    }

    /** Forgets a link, and gives the units that it leaves without one. */
    public List<Integer> closed(UnitLink link) {
        Client client = clients.remove(link);
        if (client == null) {
            return List.of();
        }
        var orphans = IntStream.rangeClosed(client.lowestSlot, client.highestSlot)
                .filter(slot -> client.equals(clientBySlot[slot]))
                .boxed()
                .toList();
        orphans.forEach(slot -> clientBySlot[slot] = null);
        return orphans;
    }

    /** Sends a committed revision to the units linked here. {@code echoMillis} must be this process's own reading. */
    public void command(long token, Allocation allocation, long echoMillis, int windowMillis, long sendByMillis) {
        Setpoints commands = allocation.getSetpoints();
        var sending = new Sending(
                Stamp.of(allocation.getEpoch(), allocation.getRevision()),
                header(token, allocation).build().toByteString(),
                Shards.slotsOf(state.settings()),
                echoMillis,
                windowMillis,
                sendByMillis,
                new ArrayList<>());
        // A cloud's thousands of commands must not wait behind a system call for each single unit.
        int[] singleCommands = writeToClouds(sending, commands);
        int[] singleKeepAlives = writeToClouds(sending, commands.getKeepAlives());
        for (Client client : sending.unfinished()) {
            flush(client.link, client.writer(), sendByMillis);
            client.link.affords(client.keptBytes());
        }
        write(sending, commands, singleCommands, singleCommands.length, true);
        write(sending, commands.getKeepAlives(), singleKeepAlives, singleKeepAlives.length, true);
    }

    /** Gives the places of those that are still to be sent, to clients of one unit. */
    private int[] writeToClouds(Sending sending, Setpoints setpoints) {
        int count = setpoints.getSlotsCount();
        // Those for clouds from its start, and the others from its end.
        wanted = wanted.length < count ? new int[2 * count] : wanted;
        int forClouds = 0;
        int singles = 0;
        for (int index = 0; index < count; index++) {
            int slot = setpoints.getSlots(index);
            Client client = clientBySlot[slot];
            wantedFrom[slot] = Math.max(wantedFrom[slot], sending.stamp());
            if (client != null && wantedFrom[slot] == sending.stamp()) {
                wanted[client.lowestSlot == client.highestSlot ? count - ++singles : forClouds++] = index;
            }
        }
        int[] left = new int[singles];
        Arrays.setAll(left, i -> wanted[count - 1 - i]);
        write(sending, setpoints, wanted, forClouds, false);
        return left;
    }

    private void write(Sending sending, Setpoints setpoints, int[] indexes, int count, boolean single) {
        for (int from = 0; from < count; from += FETCHED_AT_ONCE) {
            int end = Math.min(from + FETCHED_AT_ONCE, count);
            ahead.clear();
            for (int i = from; i < end; i++) {
                ahead.add(setpoints.getSlots(indexes[i]));
            }
            clocks.fetch(ahead);
            due.fetchForCommands(ahead);
            for (int i = from; i < end; i++) {
                writeOne(sending, setpoints, indexes[i], single);
            }
        }
    }

    private void writeOne(Sending sending, Setpoints setpoints, int index, boolean single) {
        int slot = setpoints.getSlots(index);
        Client client = clientBySlot[slot];
        long applyByMillis = clocks.applyByMillis(slot, sending.echoMillis(), sending.windowMillis());
        if (client == null || applyByMillis == ClockPairs.EXPIRED) {
            return;
        }
        CommandWriter writer = single ? forSingleUnits : client.writer();
        if (writer.count() == 0) {
            writer.begin(sending.header());
        }
        long stored = client.slotTrust.mayGetPlainReceipt(slot, state.roster(), ledger, sending.echoMillis())
                ? due.takeForCommand(slot)
                : Stamp.NONE;
        writer.add(
                setpoints, index, Shards.poolSlot(sending.slots(), slot), clocks.bootId(slot), applyByMillis, stored);
        if (single || writer.count() == MAX_COMMANDS_PER_MESSAGE) {
            flush(client.link, writer, sending.byMillis());
        } else if (writer.count() == 1) {
            sending.unfinished().add(client);
        }
    }

    /** To a unit the token is always its pool's coordinator's. */
    private Commands.Builder header(long token, Allocation allocation) {
        var header = Commands.newBuilder().setEpoch(allocation.getEpoch()).setRevision(allocation.getRevision());
        return state.settings().hasShard()
                ? header.setToken(allocation.getPoolToken())
                        .setShard(state.settings().getShard().getNumber())
                        .setShardToken(token)
                : header.setToken(token);
    }

    private int poolSlot(int slot) {
        return Shards.poolSlot(Shards.slotsOf(state.settings()), slot);
    }

    private static void flush(UnitLink link, CommandWriter writer, long sendByMillis) {
        if (writer.count() > 0) {
            ByteBuffer message = writer.finish();
            if (!link.congested()) {
                link.sendBy(message, sendByMillis);
            }
        }
    }
}
