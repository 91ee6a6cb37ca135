package tidewell.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Receipt;
import tidewell.protocol.unit.Receipts;

class DownlinksTest {
    @Test
    void anAddressedReceiptStaysOneHoweverItsBatchIsSplit() {
        var plain = Receipts.newBuilder().addReceipts(Receipt.newBuilder().setSlot(1));
        var first = Receipts.newBuilder()
                .addAddressed(Receipt.newBuilder().setSlot(2).setBootId(7));
        var second = Receipts.newBuilder()
                .addAddressed(Receipt.newBuilder().setSlot(3).setBootId(8));
        Downlink both = of(first.clone().mergeFrom(second.build()));

        assertThat(Downlinks.halves(of(plain.clone().mergeFrom(both.getReceipts()))))
                .containsExactly(of(plain), both);
        assertThat(Downlinks.halves(both)).containsExactly(of(first), of(second));
    }

    private static Downlink of(Receipts.Builder receipts) {
        return Downlink.newBuilder().setReceipts(receipts).build();
    }
}
