package tidewell.desk.record.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import tidewell.catalog.wire.DatedChange;
import tidewell.protocol.log.FormerOwner;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.protocol.saved.SavedPool;
import tidewell.protocol.saved.SavedSlot;

class RosterOverlayTest {
    @Test
    void aSaleThatTheLogTookInALaterSecondIsNoSecondSale() throws IOException {
        var sale = DatedChange.newBuilder().setFromUs(2_020_000).build();
        SavedPool earlier = pool(soldAt(1_940_000).setSale(sale.toByteString()));

        assertThat(RosterOverlay.of(pool(soldAt(2_000_000)), earlier)).isEqualTo(earlier);
    }

    @Test
    void norIsOneThatARestoredLogHasByTheSecondThatWasAskedFor() throws IOException {
        var sale = DatedChange.newBuilder().setFromUs(2_020_000).build();
        SavedPool earlier = pool(soldAt(1_940_000).setSale(sale.toByteString()));

        assertThat(RosterOverlay.of(pool(soldAt(1_000_000)), earlier)).isEqualTo(earlier);
    }

    @Test
    void aSaleThatWasPendingGetsTheRostersTime() throws IOException {
        var sale = DatedChange.newBuilder()
                .setPendingVersion(7)
                .setFromUs(1_940_000)
                .build();
        SavedPool roster = pool(soldAt(5_000_000));

        assertThat(RosterOverlay.of(roster, pool(soldAt(1_940_000).setSale(sale.toByteString()))))
                .isEqualTo(roster);
    }

    @Test
    void oneThatWasCalledOffLeavesTheSaleBeforeItOnce() throws IOException {
        SavedSlot.Builder planned = soldAt(1_940_000);
        planned.getUnitBuilder()
                .setOwner("Cy")
                .addFormerOwnersBuilder()
                .setOwner("Bo")
                .setUntilUs(9_000_000);
        SavedPool roster = pool(soldAt(2_000_000));

        assertThat(RosterOverlay.of(roster, pool(planned))).isEqualTo(roster);
    }

    @Test
    void aRetiredSlotFollowsAChangeOfMakerAndNoOther() throws IOException {
        var left = Unit.newBuilder()
                .setName("a")
                .setStanding(Unit.Standing.RETIRED)
                .setMaker("m1");
        SavedPool earlier = pool(SavedSlot.newBuilder().setUnit(left));
        SavedPool roster =
                pool(SavedSlot.newBuilder().setUnit(left.clone().setMaker("m2").setChargeW(7)));

        assertThat(RosterOverlay.of(roster, earlier))
                .isEqualTo(
                        pool(SavedSlot.newBuilder().setUnit(left.setMaker("m2").addFormerMakers("m1"))));
    }

    @Test
    void aTimeThatOnlyItsAgentStatedIsNotSavedAsTheEnrolledOne() throws IOException {
        var logged = Unit.newBuilder().setName("a").setRevertMs(1_000);
        logged.getStatedBuilder().setRevertMs(60_000).setCommandDelayMs(500);
        var moves = ByteString.newOutput();
        logged.build().writeDelimitedTo(moves);
        var listed = Unit.newBuilder().setName("a").setRevertMs(60_000).setCommandDelayMs(500);

        assertThat(RosterOverlay.withMoves(
                        pool(SavedSlot.newBuilder().setUnit(listed)),
                        moves.toByteString().newInput()))
                .isEqualTo(pool(SavedSlot.newBuilder().setUnit(logged)));
    }

    private static SavedSlot.Builder soldAt(long micros) {
        var former = FormerOwner.newBuilder().setOwner("Ada").setUntilUs(micros);
        return SavedSlot.newBuilder()
                .setUnit(Unit.newBuilder().setName("a").setOwner("Bo").addFormerOwners(former));
    }

    private static SavedPool pool(SavedSlot.Builder slot) {
        return SavedPool.newBuilder()
                .setSettings(PoolSettings.getDefaultInstance())
                .addSlots(slot.build().toByteString())
                .build();
    }
}
