package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.model.Figures;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/**
 * Whatever one unit reports costs that unit alone. A doubt that it states cannot be told from a true one, so it also
 * takes up to twice its nameplate of the band that a proof needs.
 */
@Tag("slow")
class FalseReportsTest {
    private static final long[] EDGES = {
        0,
        1,
        -1,
        99,
        500,
        10_000,
        60_000,
        Integer.MAX_VALUE,
        Integer.MIN_VALUE,
        1L << 53,
        Long.MAX_VALUE,
        Long.MIN_VALUE
    };

    /** A report of another slot is no word of this unit's, and is refused before it is read. */
    private static final List<FieldDescriptor> FIELDS = Report.getDescriptor().getFields().stream()
            .filter(field -> field.getNumber() != Report.SLOT_FIELD_NUMBER)
            .toList();

    private Unit liar = Unit.getDefaultInstance();

    private boolean doubted;

    /** A doubt may cost a small pool its proof and nothing else, and not even that if the band has room for it. */
    private void assertThatItCostsOnlyTheLiar(int seed, Supplier<Consumer<Report.Builder>> lies) {
        Hearing run = withLiar(seed, 150, lies.get().andThen(report -> doubted |= doubts(report)))
                .run();
        if (!doubted) {
            assertThePoolIsUnharmed(run);
            return;
        }
        assertThePoolDelivers(run);
        assertThePoolIsUnharmed(withLiar(seed, 600, lies.get()).run());
        assertThePoolIsUnharmed(withLiar(seed, 150, lies.get().andThen(FalseReportsTest::lessenDoubt))
                .run());
    }

    private static boolean doubts(Report.Builder report) {
        return report.hasDoubtW() || report.getRecordsFromReadings();
    }

    private static void lessenDoubt(Report.Builder report) {
        if (doubts(report)) {
            report.setDoubtW(Integer.remainderUnsigned(report.getDoubtW(), 1_000));
        }
    }

    private Hearing withLiar(int seed, int units, Consumer<Report.Builder> lie) {
        Hearing run = Hearing.of("seed: " + seed + ", units: " + units + ", duration_s: 30, drops_per_h: 0", _ -> 0.6);
        liar = run.pool.roster().stream()
                .filter(unit -> unit.getDischargeW() <= 6_000)
                .findFirst()
                .orElseThrow();
        run.trial.sockets.firmware = reports -> {
            var changed = reports.toBuilder();
            changed.getReportsBuilderList().stream()
                    .filter(report -> report.getSlot() == liar.getSlot())
                    .forEach(lie);
            return changed.build();
        };
        return run;
    }

    private static void scramble(Message.Builder message, FieldDescriptor field, SplittableRandom random) {
        long value =
                random.nextBoolean() ? EDGES[random.nextInt(EDGES.length)] : random.nextLong() >> random.nextInt(64);
        if (random.nextInt(5) == 0) {
            message.clearField(field);
        } else if (field.isRepeated()) {
            message.addRepeatedField(field, scrambled(message.newBuilderForField(field), random));
        } else {
            message.setField(
                    field,
                    switch (field.getJavaType()) {
                        case INT -> (Object) (int) value;
                        case LONG -> (Object) value;
                        case BOOLEAN -> (Object) (value > 0);
                        case MESSAGE -> (Object) scrambled(message.newBuilderForField(field), random);
                        default -> throw new IllegalStateException("teach this test the type of " + field);
                    });
        }
    }

    private static Message scrambled(Message.Builder part, SplittableRandom random) {
        part.getDescriptorForType().getFields().forEach(inner -> scramble(part, inner, random));
        return part.build();
    }

    private void assertThePoolIsUnharmed(Hearing run) {
        assertThePoolDelivers(run);
        assertThat(IntStream.range(5, run.pool.targets().size()))
                .as("targets that are met")
                .allMatch(target ->
                        run.told.stream().anyMatch(told -> told.target() == target && told.is(Notice.Kind.MET)));
    }

    private void assertThePoolDelivers(Hearing run) {
        assertThat(run.score().verdicts()).allMatch(verdict -> !verdict.scored() || verdict.delivered(true));
        assertThat(run.recording.alarms(run.score()).falseAlarms())
                .as("false alarms")
                .isZero();
        for (Recording.Revision revision : run.recording.revisions) {
            Setpoints sent = revision.allocation().getSetpoints();
            int row = sent.getSlotsList().indexOf(liar.getSlot());
            assertThat(row < 0 ? 0 : Math.abs(sent.getWatts(row)))
                    .isLessThanOrEqualTo(liar.getDischargeW() + liar.getChargeW());
        }
    }

    static List<FieldDescriptor> fields() {
        return FIELDS;
    }

    @ParameterizedTest
    @MethodSource("fields")
    void oneFieldMayHoldAnything(FieldDescriptor field) {
        assertThatItCostsOnlyTheLiar(1, () -> {
            var random = new SplittableRandom(field.getNumber());
            return report -> scramble(report, field, random);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void soMayAnyOfThemTogether(int seed) {
        assertThatItCostsOnlyTheLiar(seed, () -> {
            var random = new SplittableRandom(seed);
            return report -> FIELDS.stream()
                    .filter(_ -> random.nextInt(1 + 2 * seed) == 0)
                    .forEach(field -> scramble(report, field, random));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theGreatestDoubtCostsASmallPoolNoPowerAndALargerOneNoProof(boolean stated) {
        Consumer<Report.Builder> lie =
                stated ? report -> report.setDoubtW(-1) : report -> report.setRecordsFromReadings(true);

        assertThatItCostsOnlyTheLiar(1, () -> lie);
    }

    @Test
    void aUnitThatClaimsAnEpochWhichNeverWasIsNamed() {
        Hearing run = withLiar(1, 150, report -> report.setEpoch(5_000));
        var listed = new AtomicReference<List<Figures.Suspect>>();
        run.at(25_000, () -> {
            Node node = run.trial.coordinator();
            listed.set(node.planner.troubles(node.nowMillis(), 0, 1_000).page());
        });

        assertThePoolIsUnharmed(run.run());
        assertThat(listed.get())
                .filteredOn(suspect -> suspect.trouble() == Figures.Trouble.REPORTS_WRONG)
                .extracting(Figures.Suspect::unit)
                .containsExactly(liar.getName());
    }
}
