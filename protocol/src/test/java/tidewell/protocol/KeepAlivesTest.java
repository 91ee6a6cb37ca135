package tidewell.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Setpoints;

class KeepAlivesTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void whatIsPackedIsListedAsItWas() throws InvalidProtocolBufferException {
        for (int round = 0; round < 300; round++) {
            Setpoints listed = revision(
                    1 + random.nextInt(1 << random.nextInt(11)),
                    1 << random.nextInt(11),
                    1 + random.nextInt(500),
                    round % 2 == 0);

            Entry logged = Entry.parseFrom(entry(KeepAlives.packed(listed)).toByteString());

            assertThat(KeepAlives.listed(logged)).isEqualTo(entry(listed));
        }
    }

    @Test
    void anEntryOfTheLastReleaseStaysAsItIs() {
        Entry old = entry(revision(9, 9, 9, true));

        assertThat(KeepAlives.listed(old)).isEqualTo(old);
    }

    @Test
    void aRoundOfALargeLogTakesUnderHalfTheRoom() {
        Setpoints listed = revision(7_000, 13, 6, true);

        assertThat(KeepAlives.packed(listed).getSerializedSize()).isLessThan(listed.getSerializedSize() / 2);
    }

    @Test
    void slotsThatDoNotRiseAreRefused() {
        var listed = revision(2, 1, 1, false).toBuilder();
        listed.getKeepAlivesBuilder().setSlots(0, 70);

        assertThatIllegalArgumentException().isThrownBy(() -> KeepAlives.packed(listed.build()));
    }

    private Setpoints revision(int count, int longestGap, int revisionsOfAnEpoch, boolean paced) {
        var kept = Setpoints.newBuilder();
        for (int i = 0, slot = random.nextInt(longestGap); i < count; i++, slot += 1 + random.nextInt(longestGap)) {
            kept.addSlots(slot)
                    .addWatts(random.nextInt(-9_000, 9_000))
                    .addHoldMs(random.nextInt(1_500, 3_750))
                    .addKeptStamps(Stamp.of(100_000 + random.nextInt(4), random.nextInt(revisionsOfAnEpoch)));
            if (paced) {
                kept.addPaceMs(1_000 * random.nextInt(3));
            }
        }
        var commands = Setpoints.newBuilder()
                .addSlots(1 << 21)
                .addWatts(1)
                .addHoldMs(1)
                .setKeepAlives(kept);
        return (paced ? commands.addPaceMs(0) : commands).build();
    }

    private static Entry entry(Setpoints setpoints) {
        return Entry.newBuilder()
                .setToken(3)
                .setAllocation(Allocation.newBuilder().setEpoch(9).setSetpoints(setpoints))
                .build();
    }
}
