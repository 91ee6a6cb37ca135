package tidewell.dispatch.links;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.RowObjects;
import tidewell.dispatch.host.ZeroCopyParser;
import tidewell.protocol.ReportRows;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/** Protobuf's own parser is the reference. */
@Tag("slow")
class ScannedReportsTest {
    private static final Shard WHOLE = Shards.slotsOf(PoolSettings.getDefaultInstance());

    private final SplittableRandom random = new SplittableRandom(1);
    private final ScannedReports scanned = new ScannedReports();

    @Test
    void readsWhatTheParserReads() {
        for (int round = 0; round < 500; round++) {
            Reports message = message();
            assertThat(scanned.scan(message.toByteString(), WHOLE)).isTrue();
            assertThat(scanned.cloud()).isEqualTo(message.getCloud());
            assertScanned(message);
        }
    }

    @Test
    void acceptsADamagedMessageOnlyAsTheParserReadsIt() {
        int accepted = 0;
        int refusedAlone = 0;
        int rounds = 20_000;
        for (int round = 0; round < rounds; round++) {
            byte[] bytes = message().toBuilder().clearCloud().build().toByteArray();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            var payload = ByteString.copyFrom(bytes, 0, bytes.length - (round % 8 == 0 ? 1 : 0));
            Optional<Reports> parsed = ZeroCopyParser.parse(Reports.parser(), payload);
            boolean accepts = scanned.scan(payload, shard(3));
            assertThat(scanned.scan(payload, WHOLE)).isEqualTo(accepts);
            refusedAlone += !accepts && parsed.isPresent() && !hasGroup(parsed.get()) ? 1 : 0;
            if (accepts) {
                assertThat(parsed).isPresent();
                assertScanned(ZeroCopyParser.trusted(DiscardUnknownFieldsParser.wrap(Reports.parser()), payload));
                accepted++;
            }
        }
        assertThat(accepted).isBetween(rounds / 10, rounds * 9 / 10);
        // The parser lets some varints pass whose tenth byte says that more follow.
        assertThat(refusedAlone).isLessThan(rounds / 2_000);
    }

    @Test
    void retainsTheRestOfTheMessageWithTheWantedReports() {
        Reports message = message().toBuilder().addReports(report()).build();
        scanned.scan(message.toByteString(), WHOLE);
        Reports rest = message.toBuilder().removeReports(0).build();

        scanned.retain(report -> report > 0);

        assertThat(ZeroCopyParser.parse(Reports.parser(), scanned.payload())).contains(rest);
        assertScanned(rest);
    }

    @Test
    void fieldsThatComeTwiceAreMergedAsByTheParser() {
        for (int round = 0; round < 500; round++) {
            ByteString twice =
                    report().build().toByteString().concat(report().build().toByteString());
            var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(twice);
            ByteString payload = UnknownFieldSet.newBuilder()
                    .addField(Reports.REPORTS_FIELD_NUMBER, field.build())
                    .build()
                    .toByteString();

            assertThat(scanned.scan(payload, WHOLE)).isTrue();
            assertScanned(ZeroCopyParser.trusted(Reports.parser(), payload));
        }
    }

    @Test
    void aShardsRowsDifferOnlyInTheirSlots() {
        Reports sent = inSlots(3, 191, 1_999_994);
        var expected = sent.toBuilder();
        expected.getReportsBuilderList().forEach(report -> report.setSlot(report.getSlot() / 47));

        scanned.scan(sent.toByteString(), shard(3));

        assertScanned(expected.build());
        assertThat(scanned.payload()).isEqualTo(sent.toByteString());
    }

    @Test
    void slotZeroIsLeftOutOnTheWireAndIsFoundAllTheSame() {
        assertThat(slots(inSlots(47, 0, 94), 0)).containsExactly(1, 0, 2);
    }

    @Test
    void anotherShardsUnitsAreLeftOut() {
        assertThat(slots(inSlots(50, 51, 0, -44, 97), 3)).containsExactly(1, 2);
        assertThat(ZeroCopyParser.trusted(Reports.parser(), scanned.payload()).getReportsList())
                .extracting(Report::getSlot)
                .containsExactly(50, 97);
    }

    private static Shard shard(int residue) {
        return Shard.newBuilder().setModulus(47).setResidue(residue).build();
    }

    private Reports inSlots(int... slots) {
        var message = message().toBuilder().clearReports();
        IntStream.of(slots).forEach(slot -> message.addReports(report().setSlot(slot)));
        return message.build();
    }

    private int[] slots(Reports sent, int residue) {
        scanned.scan(sent.toByteString(), shard(residue));
        return IntStream.range(0, scanned.count()).map(scanned::slot).toArray();
    }

    private static boolean hasGroup(Object value) {
        return switch (value) {
            case List<?> list -> list.stream().anyMatch(ScannedReportsTest::hasGroup);
            case Message message ->
                message.getUnknownFields().asMap().values().stream()
                                .anyMatch(field -> !field.getGroupList().isEmpty())
                        || hasGroup(List.copyOf(message.getAllFields().values()));
            default -> false;
        };
    }

    private void assertScanned(Reports message) {
        assertThat(scanned.bucket()).isEqualTo(message.getShard());
        assertThat(scanned.spread()).isEqualTo(message.getSpreadValue());
        assertThat(scanned.slotsVersion().isPresent()).isEqualTo(message.hasSlotsVersion());
        assertThat(scanned.slotsVersion().orElse(0)).isEqualTo(message.getSlotsVersion());
        assertThat(scanned.count()).isEqualTo(message.getReportsCount());
        var copies = new ReportRows();
        for (int i = 0; i < scanned.count(); i++) {
            copies.add(scanned.row(i));
            assertThat(RowObjects.report(scanned.row(i)))
                    .isEqualTo(message.getReports(i))
                    .isEqualTo(RowObjects.report(copies.row(i)));
        }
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
        var report = Report.newBuilder();
        fill(report);
        return report;
    }

    /** By its descriptor, so that a field that is added to the protocol and not to the rows fails here. */
    private Message fill(Message.Builder message) {
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            for (int left = random.nextInt(3); left > 0; left--) {
                Object value = switch (field.getJavaType()) {
                    case INT -> (int) number();
                    case LONG -> number();
                    case BOOLEAN -> random.nextBoolean();
                    default -> fill(message.newBuilderForField(field));
                };
                if (field.isRepeated()) {
                    message.addRepeatedField(field, value);
                } else {
                    message.setField(field, value);
                }
            }
        }
        return message.build();
    }

    /** Of any length, and sometimes zero. */
    private long number() {
        return random.nextLong() >>> random.nextInt(Long.SIZE);
    }
}
