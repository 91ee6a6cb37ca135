package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Shard;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

class LocalSlotsTest {
    private static Shard shard(int residue) {
        return Shard.newBuilder().setModulus(47).setResidue(residue).build();
    }

    private static Reports reports(int... slots) {
        var reports = Reports.newBuilder().setShard(3).setCloud("m1").setSlotsVersion(1L << 50);
        Arrays.stream(slots)
                .forEach(slot -> reports.addReports(
                        Report.newBuilder().setSlot(slot).setBootId(-1).setDeliveredW(slot % 9)));
        return reports.build();
    }

    private static Optional<Reports> local(ByteString payload, int residue) {
        return LocalSlots.in(payload, shard(residue)).flatMap(bytes -> Messages.parse(Reports.parser(), bytes));
    }

    private static List<Integer> slots(Reports sent, int residue) {
        return local(sent.toByteString(), residue).orElseThrow().getReportsList().stream()
                .map(Report::getSlot)
                .toList();
    }

    @Test
    void onlyTheSlotsChange() {
        Reports sent = reports(3, 191, 1_999_994);
        var expected = sent.toBuilder();
        expected.getReportsBuilderList().forEach(report -> report.setSlot(report.getSlot() / 47));
        assertThat(local(sent.toByteString(), 3)).contains(expected.build());
    }

    @Test
    void slotZeroIsLeftOutOnTheWireAndIsFoundAllTheSame() {
        assertThat(slots(reports(47, 0, 94), 0)).containsExactly(1, 0, 2);
    }

    @Test
    void anotherShardsUnitsAreLeftOut() {
        assertThat(slots(reports(50, 51, 0, -44, 97), 3)).containsExactly(1, 2);
    }

    @Test
    void aDamagedPayloadThatCannotBeReadIsNotMadeReadable() {
        var random = new SplittableRandom(1);
        for (int i = 0; i < 20_000; i++) {
            byte[] bytes = reports(50, 97).toByteArray();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            ByteString damaged = ByteString.copyFrom(bytes, 0, 1 + random.nextInt(bytes.length));
            assertThat(local(damaged, 3).isPresent())
                    .isEqualTo(Messages.parse(Reports.parser(), damaged).isPresent());
        }
    }
}
