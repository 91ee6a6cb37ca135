package tidewell.verification.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.directory.ShardTree;
import tidewell.dispatch.PoolReplica;
import tidewell.dispatch.host.UnitLink;
import tidewell.protocol.Counted;
import tidewell.protocol.Makers;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;

/** A unit goes from acme to volta, and acme's cloud hands in its records only after the unit has left that log or slot. */
@Tag("slow")
class RecordsOfAFormerMakerTest extends ShardsOnOneNode {
    private record Stored(int log, int slot, long epoch) {}

    private final List<Stored> stored = new ArrayList<>();
    private final Cloud acme = new Cloud("acme");
    private final Cloud volta = new Cloud("volta");

    @BeforeEach
    void commandTheUnit() {
        start(Shards.NONE);
        acme.held.addAll(List.of(target(), target()));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theyReachTheLogThatWasSplit(int splits) {
        giveTo("volta");
        volta.held.add(target());
        IntStream.range(0, splits).forEach(_ -> split());
        long later = target();
        volta.held.add(later);

        volta.handIn();
        acme.handIn();

        assertThat(stored).containsExactly(inPool(3), new Stored(owner(), 0, later), inPool(1), inPool(2));
    }

    @Test
    void theyDoSoTooIfTheMakerChangedAfterTheSplit() {
        split();
        long ofAcme = target();
        acme.held.add(ofAcme);
        giveTo("volta");
        long ofVolta = target();
        volta.held.add(ofVolta);

        volta.handIn();
        acme.handIn();

        assertThat(stored).containsExactly(new Stored(0, 0, ofVolta), inPool(1), inPool(2), new Stored(0, 0, ofAcme));
    }

    @Test
    void aRecordOfTheNewMakersCommandIsRefusedInEitherLog() {
        giveTo("volta");
        long before = target();
        split();
        long after = target();
        acme.held.addAll(List.of(before, after));

        acme.report();

        assertThat(stored).containsExactly(inPool(1), inPool(2));
        assertThat(acme.held).containsExactly(before, after);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyAreStoredAfterARestore(boolean split) {
        giveTo("volta");
        volta.held.add(target());
        if (split) {
            split();
        }
        restore();
        long later = target();
        volta.held.add(later);
        acme.held.add(later);

        volta.handIn();
        acme.report();

        assertThat(stored).containsExactly(inPool(3), new Stored(owner(), 0, later), inPool(1), inPool(2));
        assertThat(acme.held).containsExactly(later);
    }

    /** That shard has no units left, and so no share of any target. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyReachAShardThatWasSplitBeforeARestore(boolean newMaker) {
        split();
        long ofShard = target();
        acme.held.add(ofShard);
        split();
        restore();
        long later = target();
        acme.held.add(later);
        if (newMaker) {
            giveTo("volta");
        }

        acme.handIn();

        assertThat(stored)
                .containsExactly(inPool(1), inPool(2), new Stored(0, 0, ofShard), new Stored(owner(), 0, later));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyReachEachOfSeveralShardsThatWereSplitBeforeOrAfterARestore(boolean lastSplitAfter) {
        split();
        long ofFirst = target();
        split();
        int second = owner();
        long ofSecond = target();
        acme.held.addAll(List.of(ofFirst, ofSecond));
        if (lastSplitAfter) {
            restore();
            epoch = leap;
            split();
        } else {
            split();
            restore();
        }
        target();

        acme.handIn();

        assertThat(stored)
                .containsExactly(inPool(1), inPool(2), new Stored(0, 0, ofFirst), new Stored(second, 0, ofSecond));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatComesWhileThePoolRestsIsStoredAfterTheNextTarget(boolean hadATarget) {
        split();
        long ofShard = target();
        acme.held.add(ofShard);
        split();
        restore();
        if (hadATarget) {
            target();
        }
        time.pass(600_000);
        acme.report();
        time.pass(600_000);
        target();

        acme.handIn();

        assertThat(stored).containsExactly(inPool(1), inPool(2), new Stored(0, 0, ofShard));
    }

    @Test
    void aMakerThatGetsTheUnitBackHandsThemInToo() {
        giveTo("volta");
        split();
        long later = target();
        volta.held.add(later);
        volta.handIn();
        giveTo("acme");

        acme.handIn();

        assertThat(stored).containsExactly(new Stored(0, 0, later), inPool(1), inPool(2));
    }

    /** The restored log takes volta for the maker of all before it, and the unit then leaves that log, or acme again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMakerThatGetsTheUnitBackAfterARestoreHandsThemIn(boolean split) {
        giveTo("volta");
        restore();
        long later = target();
        volta.held.add(later);
        giveTo("acme");
        volta.handIn();
        if (split) {
            split();
        } else {
            giveTo("volta");
        }

        acme.handIn();

        assertThat(stored).containsExactly(inPool(later), inPool(1), inPool(2));
    }

    @Test
    void aMakerThatHasTheUnitTwiceHandsThemInAfterASplit() {
        giveTo("volta");
        volta.held.add(target());
        split();
        volta.handIn();
        giveTo("acme");
        giveTo("volta");

        acme.handIn();

        assertThat(stored).containsExactly(inPool(3), inPool(1), inPool(2));
    }

    /** The unit's own journal comes through whichever cloud has the unit. */
    @Test
    void aMakerThatGetsTheUnitBackMayBringTheRecordsOfTheOneBetween() {
        giveTo("volta");
        acme.held.add(target());
        giveTo("acme");
        split();

        acme.handIn();

        assertThat(stored).containsExactly(inPool(1), inPool(2), inPool(3));
    }

    @Test
    void theyReachTheSlotThatTheUnitHadThen() {
        giveNewSlot("volta");

        acme.handIn();

        assertThat(acme.slot).isOne();
        assertThat(stored).containsExactly(inPool(1), inPool(2));
    }

    @Test
    void aMakerThatGetsTheUnitBackInANewSlotHandsThemIn() {
        giveTo("volta");
        volta.held.add(target());
        giveNewSlot("volta");
        giveTo("acme");

        volta.handIn();
        acme.handIn();

        assertThat(stored).containsExactly(inPool(3), inPool(1), inPool(2));
    }

    /** The former slot's log knows nothing of that return, and may be another shard. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMakerThatGetsTheUnitBackInANewSlotMayBringTheRecordsOfTheOneBetween(boolean split) {
        giveTo("volta");
        acme.held.add(target());
        if (split) {
            split();
        }
        giveNewSlot("acme");

        acme.handIn();

        assertThat(stored).containsExactly(inPool(1), inPool(2), inPool(3));
    }

    private static Stored inPool(long epoch) {
        return new Stored(Shards.NONE, 0, epoch);
    }

    private void giveTo(String maker) {
        units.set(units.size() - 1, Makers.handOver(units.getLast(), maker).build());
        define();
    }

    private void giveNewSlot(String maker) {
        Unit first = units.getFirst();
        units.set(0, first.toBuilder().setStanding(Unit.Standing.RETIRED).build());
        units.add(Makers.handOver(first, maker).setSlot(1).setFormerSlot(0).build());
        tree = new ShardTree(tree.pool().toBuilder().setSlots(2).build());
        define();
    }

    /** The new logs know only what the catalog says. */
    private void restore() {
        List<Integer> logs = List.copyOf(replicas.keySet());
        replicas.values().forEach(PoolReplica::stop);
        replicas.clear();
        leap = 1_000;
        logs.forEach(this::start);
    }

    @Override
    void logged(int log, Entry entry) {
        var records = entry.getDeliveries();
        for (int i = 0; i < records.getSlotsCount(); i++) {
            assertThat(Counted.of(records, i).statesDoubt())
                    .as("it keeps the error that its report states")
                    .isTrue();
            stored.add(new Stored(log, records.getSlots(i), Stamp.epoch(records.getStamps(i))));
        }
    }

    /** It has just started, and so asks for the unit's slot. */
    private final class Cloud implements UnitLink {
        final List<Long> held = new ArrayList<>();
        private final String maker;
        private int slot = -1;

        Cloud(String maker) {
            this.maker = maker;
        }

        void handIn() {
            report();
            assertThat(held).as("without a receipt").isEmpty();
        }

        void report() {
            replica(owner()).hello(this, Hello.newBuilder().addUnits("u0").build());
            assertThat(slot).as("the slot that it was told").isNotNegative();
            for (int repeats = 0; repeats < 40; repeats++) {
                var reports = Reports.newBuilder().setCloud(maker).setSlotsVersion(leap);
                var report = reports.addReportsBuilder()
                        .setSlot(slot)
                        .setBootId(1)
                        .setMeterErrorPermille(50)
                        .setClockMs(time.nowMillis());
                held.forEach(each -> report.addRecordsBuilder().setEpoch(each));
                replica(owner()).reports(this, reports.build().toByteString(), time.nowMillis());
                time.pass(500);
            }
        }

        @Override
        public void send(Downlink message) {
            message.getWelcome().getUnitsList().stream()
                    .filter(Admission::hasSlot)
                    .forEach(admission -> slot = admission.getSlot());
            message.getReceipts()
                    .getReceiptsList()
                    .forEach(receipt -> held.removeIf(each -> each <= receipt.getEpoch()));
        }

        @Override
        public boolean speaksFor(Unit unit) {
            return unit.getMaker().equals(maker);
        }

        @Override
        public boolean congested() {
            return false;
        }

        @Override
        public void reject(String reason) {
            throw new AssertionError(reason);
        }
    }
}
