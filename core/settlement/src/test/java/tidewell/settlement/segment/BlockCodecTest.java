package tidewell.settlement.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.protocol.Counted;

class BlockCodecTest {
    private static final int[] EDGES = {0, 1, -1, Integer.MAX_VALUE, Integer.MIN_VALUE};

    @Test
    void anyRowsComeBackExactly() throws IOException {
        for (int seed = 0; seed < 300; seed++) {
            var random = new Random(seed);
            int shift = random.nextInt(32);
            Revisions revisions = revisions(random.nextInt(60), () -> random.nextInt() >> shift);
            IntSupplier values =
                    () -> random.nextInt(9) == 0 ? EDGES[random.nextInt(EDGES.length)] : random.nextInt() >> shift;
            Block block = block(random, 1 + random.nextInt(seed % 50 == 0 ? Block.MAX_UNITS : 20), revisions, values);
            if (seed % 2 == 1) {
                addCounters(block, random, values);
            }
            if (seed % 4 == 3) {
                addLaterMarks(block, random, values);
            }

            Block decoded = BlockCodec.decode(BlockCodec.encode(block, revisions), revisions);

            assertThat(columns(decoded)).as("seed " + seed).isEqualTo(columns(block));
        }
    }

    /**
     * If this fails, a model has changed and sealed segments can no longer be read. A new model needs a new version.
     */
    @ParameterizedTest
    @CsvSource({
        "1, 5c4781e8ce3cdfe9faa826585581304a80cebd36c6ce9a1606761453a11d65f8",
        "3, 7c07906639fcb09163c0b9a49f2434d8527f933996787c71fd5df1bf595ccd68",
        "4, 09a6aa534d23145af8ec04a12c4f173f85a3486a8d13fd668282b9ac144c5129",
        "2, 6f0730a04dcfd6154be166ae66d695af85b21823ad605f2d37b9dc35ec85e0b7"
    })
    void aCodingNeverChanges(byte version, String hash) throws IOException {
        var random = new Random(1);
        Revisions revisions = revisions(200, () -> 300_000 + random.nextInt(400_000));
        Block block = block(random, 50, revisions, () -> 1_000 + 10 * random.nextInt(300));
        if (version >= 3) {
            addCounters(block, random, () -> random.nextInt(4) * random.nextInt(5_000));
        }
        if (version == 4) {
            addLaterMarks(block, random, () -> random.nextInt(3) * random.nextInt(500));
        }

        byte[] coded = BlockCodec.encode(block, revisions, version);

        assertThat(columns(BlockCodec.decode(coded, revisions))).isEqualTo(columns(block));
        // The tables at the start are under zstd, whose bytes may change with its version.
        assertThat(Hash.of(Arrays.copyOfRange(coded, coded.length - 10_000, coded.length)))
                .hasToString(hash);
    }

    private static Revisions revisions(int count, IntSupplier values) {
        var revisions = new Revisions(List.of(), new long[count], new long[count], new long[count]);
        for (int i = 0; i < count; i++) {
            revisions.stamps()[i] = (1L + i / 4) << 16 | i % 4;
            revisions.proposedMicros()[i] = (i == 0 ? 0 : revisions.proposedMicros()[i - 1]) + values.getAsInt();
            revisions.targetWatts()[i] = values.getAsInt();
        }
        return revisions;
    }

    private static Block block(Random random, int units, Revisions revisions, IntSupplier values) {
        int[] starts = new int[units + 1];
        for (int unit = 0; unit < units; unit++) {
            starts[unit + 1] = starts[unit] + random.nextInt(revisions.size() / 2 + 1);
        }
        Block block = Block.allocate(starts);
        for (int unit = 0; unit < units; unit++) {
            for (int row = starts[unit]; row < starts[unit + 1]; row++) {
                block.revision()[row] = 2 * (row - starts[unit]) + random.nextInt(2);
                block.setpointWatts()[row] = values.getAsInt();
                block.holdMillis()[row] = values.getAsInt();
                if (random.nextInt(8) > 0) {
                    block.setRecord(row, random.nextInt(20) == 0, values.getAsInt(), values.getAsInt());
                }
            }
        }
        return block;
    }

    private static void addCounters(Block block, Random random, IntSupplier values) {
        int endMillis = 0;
        for (int row = 0; row < block.rows(); row++) {
            if (block.report()[row] != Block.NO_RECORD && random.nextInt(8) > 0) {
                int startMillis = random.nextBoolean() ? endMillis : values.getAsInt();
                endMillis = startMillis + block.inForceMillis()[row];
                block.counters()
                        .set(
                                row,
                                new Counted(
                                        1 | random.nextInt(8),
                                        startMillis,
                                        values.getAsInt(),
                                        values.getAsInt(),
                                        values.getAsInt(),
                                        values.getAsInt()));
            }
        }
    }

    private static void addLaterMarks(Block block, Random random, IntSupplier values) {
        for (int row = 0; row < block.rows(); row++) {
            Counted counted = block.counters().get(row);
            if (counted.isPresent() && random.nextInt(4) > 0) {
                var heard = new Counted(
                        counted.marks() | 16 * random.nextInt(2),
                        counted.startClockMillis(),
                        counted.upJoules(),
                        counted.downJoules(),
                        counted.fallUpJoules(),
                        counted.fallDownJoules());
                block.counters().set(row, random.nextInt(8) == 0 ? heard : heard.stating(values.getAsInt()));
            }
        }
    }

    private static Object[] columns(Block block) {
        return new Object[] {
            block.starts(),
            block.revision(),
            block.setpointWatts(),
            block.holdMillis(),
            block.report(),
            block.deliveredWatts(),
            block.inForceMillis(),
            IntStream.range(0, block.rows()).mapToObj(block.counters()::get).toList()
        };
    }
}
