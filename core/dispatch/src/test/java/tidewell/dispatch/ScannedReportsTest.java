package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** Protobuf's own parser is the reference. */
class ScannedReportsTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final ScannedReports scanned = new ScannedReports();

    @Test
    void readsWhatTheParserReads() {
        for (int round = 0; round < 500; round++) {
            Reports message = message();
            assertThat(scanned.scan(message.toByteString())).isTrue();
            assertThat(scanned.cloud()).isEqualTo(message.getCloud());
            assertScanned(message);
        }
    }

    @Test
    void acceptsADamagedMessageOnlyAsTheParserReadsIt() {
        int accepted = 0;
        int rounds = 20_000;
        for (int round = 0; round < rounds; round++) {
            byte[] bytes = message().toBuilder().clearCloud().build().toByteArray();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            var payload = ByteString.copyFrom(bytes, 0, bytes.length - (round % 8 == 0 ? 1 : 0));
            if (scanned.scan(payload) && scanned.cloud().isEmpty()) {
                Optional<Reports> parsed = Messages.parse(Reports.parser(), payload);
                assertThat(parsed).isPresent();
                assertScanned(parsed.get());
                accepted++;
            }
        }
        assertThat(accepted).isBetween(rounds / 10, rounds * 9 / 10);
    }

    @Test
    void retainsTheRestOfTheMessageWithTheWantedReports() {
        Reports message = message().toBuilder().addReports(report()).build();
        scanned.scan(message.toByteString());
        Reports rest = message.toBuilder().removeReports(0).build();

        assertThat(scanned.retain(report -> report > 0)).isEqualTo(rest.toByteString());
        assertScanned(rest);
    }

    private void assertScanned(Reports message) {
        assertThat(scanned.bucket()).isEqualTo(message.getShard());
        assertThat(scanned.spread()).isEqualTo(message.getSpreadValue());
        assertThat(scanned.slotsVersion().isPresent()).isEqualTo(message.hasSlotsVersion());
        assertThat(scanned.slotsVersion().orElse(0)).isEqualTo(message.getSlotsVersion());
        assertThat(scanned.count()).isEqualTo(message.getReportsCount());
        for (int i = 0; i < scanned.count(); i++) {
            Report report = message.getReports(i);
            int records = report.getRecordsCount();
            assertThat(scanned.parse(i).build()).isEqualTo(report);
            assertThat(new long[] {
                        scanned.slot(i),
                        scanned.bootId(i),
                        scanned.clockMillis(i),
                        scanned.stamp(i),
                        scanned.holdLeftMillis(i),
                        scanned.periodMillis(i),
                        scanned.setpointWatts(i),
                        scanned.deliveredWatts(i),
                        scanned.records(i),
                        scanned.oldestRecordStamp(i),
                        scanned.newestRecordStamp(i)
                    })
                    .containsExactly(
                            report.getSlot(),
                            report.getBootId(),
                            report.getClockMs(),
                            Stamp.of(report.getEpoch(), report.getRevision()),
                            report.getHoldLeftMs(),
                            report.getPeriodMs(),
                            report.getSetpointW(),
                            report.getDeliveredW(),
                            records,
                            records == 0 ? 0 : stamp(report.getRecords(0)),
                            records == 0 ? 0 : stamp(report.getRecords(records - 1)));
        }
    }

    private static long stamp(DeliveryRecord record) {
        return Stamp.of(record.getEpoch(), record.getRevision());
    }

    private Reports message() {
        var message = Reports.newBuilder()
                .setShard((int) number())
                .setCloud(random.nextBoolean() ? "" : "Müller")
                .setSpreadValue(random.nextInt(4));
        if (random.nextBoolean()) {
            message.setSlotsVersion(number());
        }
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            message.addReports(report());
        }
        return message.build();
    }

    private Report.Builder report() {
        var report = Report.newBuilder()
                .setSlot((int) number())
                .setBootId(random.nextLong())
                .setClockMs(number())
                .setEpoch(number())
                .setRevision((int) number())
                .setHoldLeftMs((int) number())
                .setSetpointW((int) number())
                .setDeliveredW((int) -number())
                .setPeriodMs((int) number());
        for (int left = random.nextInt(3); left > 0; left--) {
            report.addRecordsBuilder()
                    .setEpoch(number())
                    .setRevision((int) number())
                    .setInForceMs(500);
        }
        return report;
    }

    /** Of any length, and sometimes zero. */
    private long number() {
        return random.nextLong() >>> random.nextInt(Long.SIZE);
    }
}
