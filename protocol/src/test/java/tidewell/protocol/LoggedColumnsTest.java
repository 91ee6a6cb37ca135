package tidewell.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.DeliveryColumns;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Setpoints;

class LoggedColumnsTest {
    private final Random random = new Random(1);

    @Test
    void everyFieldOfTheRecordsHasItsColumn() {
        assertThat(numbers(DeliveryColumns.getDescriptor())).isEqualTo(numbers(Deliveries.getDescriptor()));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7, 8, 9, 5_000})
    void recordsReadAsTheyWereWritten(int count) {
        var made = Deliveries.newBuilder().setFormerMaker("m1");
        for (int i = 0; i < count; i++) {
            made.addSlots(anyInt())
                    .addStamps(random.nextLong() >>> random.nextInt(Long.SIZE))
                    .addDeliveredW(random.nextBoolean() ? anyInt() : -anyInt())
                    .addInForceMs(anyInt())
                    .addFirstSinceBoot(random.nextBoolean())
                    .addFollowsNewest(random.nextBoolean())
                    .addInheritedSlots(anyInt())
                    .addInheritedStamps(random.nextLong())
                    .addInheritedExtents(anyInt());
            if (random.nextInt(4) > 0) {
                new Counted(anyInt() | 1, anyInt(), anyInt(), anyInt(), anyInt(), anyInt(), anyInt()).addTo(made);
            }
        }
        Deliveries written = made.build();
        ByteString entry = inTwoPieces(Entry.newBuilder().setToken(9).setDeliveries(written));
        var read = LoggedRecords.in(entry);

        assertThat(listed(read.slots())).isEqualTo(written.getSlotsList());
        assertThat(Arrays.stream(read.stamps()).boxed().toList()).isEqualTo(written.getStampsList());
        assertThat(listed(read.deliveredWatts())).isEqualTo(written.getDeliveredWList());
        assertThat(listed(read.inForceMillis())).isEqualTo(written.getInForceMsList());
        assertThat(flags(read.firstSinceBoot())).isEqualTo(written.getFirstSinceBootList());
        assertThat(flags(read.followsNewest())).isEqualTo(written.getFollowsNewestList());
        assertThat(listed(read.counterMarks())).isEqualTo(written.getCounterMarksList());
        assertThat(listed(read.inheritedSlots())).isEqualTo(written.getInheritedSlotsList());
        assertThat(Arrays.stream(read.inheritedStamps()).boxed().toList()).isEqualTo(written.getInheritedStampsList());
        assertThat(listed(read.inheritedExtents())).isEqualTo(written.getInheritedExtentsList());
        assertThat(read.formerMaker()).isEqualTo("m1");
        LoggedRecords.Counters counters = read.counters();
        for (int i = 0; i < count; i++) {
            assertThat(counters.of(i)).isEqualTo(Counted.of(written, i));
        }
        assertThat(LoggedRecords.headOf(entry).map(Entry::getToken)).contains(9L);
    }

    @Test
    void commandsReadWithoutTheirKeepAlives() {
        var made = Setpoints.newBuilder();
        for (int i = 0; i < 1_000; i++) {
            made.addSlots(anyInt()).addWatts(-anyInt()).addHoldMs(anyInt()).addPaceMs(anyInt());
        }
        made.getKeepAlivesBuilder().addSlots(1).addWatts(2).addHoldMs(3);
        ByteString entry = inTwoPieces(Entry.newBuilder()
                .setAllocation(Allocation.newBuilder().setEpoch(4).setSetpoints(made)));
        var read = LoggedCommands.in(entry);

        assertThat(listed(read.slots())).isEqualTo(made.getSlotsList());
        assertThat(listed(read.watts())).isEqualTo(made.getWattsList());
        assertThat(listed(read.holdMillis())).isEqualTo(made.getHoldMsList());
        assertThat(LoggedRecords.headOf(entry)).isEmpty();
    }

    /** Of any length, up to those that need all 32 bits. */
    private int anyInt() {
        return random.nextInt() >>> random.nextInt(Integer.SIZE);
    }

    /** As an entry from a snapshot can be. */
    private static ByteString inTwoPieces(Entry.Builder entry) {
        ByteString whole = entry.build().toByteString();
        return whole.substring(0, whole.size() / 2).concat(whole.substring(whole.size() / 2));
    }

    private static List<Integer> listed(int[] values) {
        return Arrays.stream(values).boxed().toList();
    }

    private static List<Boolean> flags(int[] values) {
        return Arrays.stream(values).mapToObj(value -> value == 1).toList();
    }

    private static Map<String, Integer> numbers(Descriptor message) {
        return message.getFields().stream()
                .collect(Collectors.toMap(FieldDescriptor::getName, FieldDescriptor::getNumber));
    }
}
