package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Receipt;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** One link speaks for the units u0 and u1, which may have had each other's slots before the restore. */
class RestoredSlotsTest {
    private static final long BASE = 8_640_000;
    private static final long OLD_VERSION = 5;

    private final Bench bench = new Bench();
    private final Bench.Node holder = bench.node(0);
    private TestLink link = new TestLink(bench, 0, TestLink.ANY_MAKER);
    private long clockMillis;

    @BeforeEach
    void restore() {
        bench.tokenBase = BASE;
        bench.run(200);
    }

    @Test
    void aCloudIsBelievedOnceItHasReadItsWelcomeHoweverLongThatTakes() {
        long version = hello("u0", "u1");
        bench.run(60_000);
        send(cloud().setSlotsVersion(OLD_VERSION), 0, 7);
        bench.run(200);
        assertThat(bench.nodes).allMatch(node -> node.plannerIfElected().heard.isEmpty());

        send(cloud().setSlotsVersion(version), 0, 7);
        assertThat(holder.planner.heard).hasSize(1);
        assertThat(link.rejections).isEmpty();
    }

    /** The part of its Hello that named u0 was shed. The slot 1 is another maker's. */
    @Test
    void aCloudThatGoesOnInOldSlotsIsToldThoseOfItsOwnUnitsAgain() {
        link = new TestLink(bench, 0, "acme");
        hello();
        for (int second = 0; second < 12; second++) {
            assertThat(link.greetedAgain).hasSize(Math.max(0, second - 1) / 5);
            send(cloud().setSlotsVersion(OLD_VERSION), 0, 7);
            send(cloud().setSlotsVersion(OLD_VERSION), 1, 7);
            bench.run(1_001);
        }

        assertThat(link.greetedAgain).containsExactly("u0", "u0");
        assertThat(link.rejections).isEmpty();
    }

    /** The backup lacks the unit, so no Welcome names it, and its old version spoils each batch that it is in. */
    @Test
    void aCloudThatNoWelcomeCanMendMustSayHelloAgainAfterAMinute() {
        hello("u0");
        send(cloud().setSlotsVersion(OLD_VERSION), 9, 7);
        bench.run(600_000);
        for (int second = 0; second <= 60; second++) {
            assertThat(link.rejections).isEmpty();
            send(cloud().setSlotsVersion(OLD_VERSION), 9, 7);
            bench.run(1_001);
        }

        assertThat(link.rejections).singleElement().asString().contains("say Hello again");
    }

    @Test
    void aLinkThatWasLastAnsweredBeforeTheBaseRoseMustSayHelloAgain() {
        long version = hello("u0", "u1");
        bench.tokenBase = 2 * BASE;
        send(cloud().setSlotsVersion(version), 0, 7);

        assertThat(holder.planner.heard).isEmpty();
        assertThat(link.rejections).singleElement().asString().contains("say Hello again");
    }

    /** Another node may have told it a slot that this replica has yet to apply. */
    @Test
    void aCloudThatGreetedAStartingReplicaHasAMinuteForASlotThatIsUnknownHere() {
        holder.caughtUp = false;
        hello("u0");
        holder.caughtUp = true;
        for (int second = 0; second <= 60; second++) {
            assertThat(link.rejections).isEmpty();
            send(cloud().setSlotsVersion(BASE), 9, 7);
            bench.run(1_001);
        }

        assertThat(link.rejections).singleElement().asString().contains("say Hello again");
    }

    @Test
    void aCloudThatStatesNoVersionIsToldWhyItIsRefused() {
        hello("u0", "u1");
        send(cloud(), 0, 7);

        assertThat(holder.planner.heard).isEmpty();
        assertThat(link.rejections).singleElement().asString().contains("slots_version");
    }

    @Test
    void aCloudThatStatesNoVersionKeepsTheUnitsThatWereCommandedSince() {
        hello("u0", "u1");
        send(cloud(), 0, BASE + 1);
        send(cloud(), 1, 0);

        assertThat(holder.planner.heard).extracting(Report::getSlot).containsExactly(0);
        assertThat(link.rejections).isEmpty();
    }

    @Test
    void aSingleUnitNeedsNoVersionToBeBelievedInItsOwnSlot() {
        hello("u1");
        send(Reports.newBuilder(), 0, 7);
        send(Reports.newBuilder(), 1, 7);
        assertThat(holder.planner.heard).extracting(Report::getSlot).containsExactly(1);

        hello("u0");
        send(Reports.newBuilder(), 0, 7);
        send(Reports.newBuilder(), 1, 7);
        assertThat(holder.planner.heard).as("after it named a second unit").hasSize(1);
    }

    @Test
    void aSingleUnitIsBelievedThoughItWasEnrolledOnlyAfterItsHello() {
        hello("u2");
        var units = new ArrayList<>(Bench.UNITS);
        units.add(Unit.newBuilder().setSlot(2).setName("u2").setMaker("acme").build());
        bench.nodes.forEach(node -> node.replica.define(2, Bench.POOL, units));
        bench.run(300);

        send(Reports.newBuilder(), 2, 7);
        assertThat(holder.planner.heard).extracting(Report::getSlot).containsExactly(2);
    }

    /** The other devices behind it have yet to say Hello, and any of them may have had that slot. */
    @Test
    void aBridgeIsNoSingleUnitThoughItHasNamedOnlyOne() {
        link.bridge = true;
        long version = hello("u0");
        send(Reports.newBuilder().setSlotsVersion(OLD_VERSION), 0, 7);
        assertThat(holder.planner.heard).isEmpty();

        send(Reports.newBuilder().setSlotsVersion(version), 0, 7);
        assertThat(holder.planner.heard).hasSize(1);
    }

    @Test
    void theSlotsThatABridgeInventsAreChargedToIt() {
        link.bridge = true;
        link.roomBytes = 10_000;
        long version = hello("u0");
        for (int slot = 100; slot < 1_100; slot++) {
            send(Reports.newBuilder().setSlotsVersion(OLD_VERSION), slot, 7);
            send(Reports.newBuilder().setSlotsVersion(version), 0, 7);
        }

        assertThat(holder.planner.heard).hasSizeBetween(100, 130);
    }

    /** Such a device would take the receipt for its own, and forget all that it holds. */
    @Test
    void noReceiptGoesOverABridgeWhileAnotherDeviceMayListenInItsSlot() {
        link.bridge = true;
        bench.answer(0, 1, 5_000);
        long version = hello("u0");
        reportARecordFor(10, version);
        assertThat(receipts()).as("before the slowest device has been heard").isEmpty();

        for (int round = 0; round < 6; round++) {
            send(Reports.newBuilder().setSlotsVersion(OLD_VERSION), 0, 7);
            reportARecordFor(10, version);
        }
        assertThat(link.commands()).isNotEmpty();
        assertThat(receipts()).as("while it reports in that slot").isEmpty();

        reportARecordFor(25, version);
        assertThat(link.receiptEpochs()).contains(1L);
        assertThat(link.commands().getLast().getCommands(0).getStoredEpoch()).isEqualTo(1);
    }

    /** An agent of 0.4.0 takes every receipt that names its slot, from the moment at which it subscribes. */
    @Test
    void norBeforeTheFirstWordOfOneThatWasAwayFromItsBroker() {
        var units = Bench.UNITS.stream()
                .map(unit -> unit.toBuilder().setSlotGivenAnew(true).build())
                .toList();
        bench.nodes.forEach(node -> node.replica.define(2, Bench.POOL, units));
        bench.run(300);
        link.bridge = true;
        bench.answer(0, 1, 5_000);
        long version = hello("u0");
        reportARecordFor(40, version);

        // The device of u1 subscribes now, with records and the slot 0 from before the restore.
        link.sent.clear();
        reportARecordFor(1, version);
        hello("u1");

        assertThat(receipts())
                .as("receipts for the slot 0 ahead of its Welcome")
                .isEmpty();
        assertThat(link.sent.stream().flatMap(message -> message.getReceipts().getAddressedList().stream()))
                .as("the slot's own unit gets one, which no other can take")
                .containsExactly(Receipt.newBuilder().setEpoch(1).setBootId(7).build());
    }

    private void reportARecordFor(int seconds, long version) {
        for (int second = 0; second < seconds; second++) {
            clockMillis += 1_000;
            var report = Report.newBuilder()
                    .setBootId(7)
                    .setClockMs(clockMillis)
                    .addRecords(DeliveryRecord.newBuilder().setEpoch(1));
            var batch = Reports.newBuilder().setSlotsVersion(version).addReports(report);
            holder.replica.reports(link, batch.build().toByteString(), holder.nowMillis());
            bench.run(500);
            holder.offer(clockMillis, 5_000, 0);
            bench.run(500);
        }
    }

    private Stream<Long> receipts() {
        Stream<Long> riding = link.commands().stream()
                .flatMap(commands -> commands.getCommandsList().stream())
                .map(Command::getStoredEpoch);
        return Stream.concat(link.receiptEpochs().stream(), riding).filter(epoch -> epoch > 0);
    }

    private static Reports.Builder cloud() {
        return Reports.newBuilder().setCloud("acme");
    }

    private long hello(String... units) {
        holder.replica.hello(
                link, Hello.newBuilder().addAllUnits(List.of(units)).build());
        return link.sent.getLast().getWelcome().getLayoutVersion();
    }

    private void send(Reports.Builder batch, int slot, long epoch) {
        batch.addReports(Report.newBuilder()
                .setSlot(slot)
                .setBootId(7)
                .setClockMs(++clockMillis)
                .setEpoch(epoch));
        holder.replica.reports(link, batch.build().toByteString(), holder.nowMillis());
    }
}
