package tidewell.settlement.segment;

import java.io.IOException;
import java.util.Arrays;

/**
 * Stores a block as what its rows' models fail to predict. The models are part of the format: every constant in them
 * is fixed for its version. Java's floating-point arithmetic gives the same bits on every machine.
 */
final class BlockCodec {
    private static final byte VERSION = 2;
    /** The same, with each unit's counters after its records. */
    private static final byte COUNTED_VERSION = 3;
    /** The same, with the counters' later marks, and their doubts. */
    private static final byte DOUBTED_VERSION = 4;

    private static final int MAX_ROWS = 1 << 25;

    private BlockCodec() {}

    static byte[] encode(Block block, Revisions revisions) throws IOException {
        BlockCounters counters = block.counters();
        return encode(
                block,
                revisions,
                counters.isEmpty() ? VERSION : counters.haveLaterMarks() ? DOUBTED_VERSION : COUNTED_VERSION);
    }

    static byte[] encode(Block block, Revisions revisions, byte version) throws IOException {
        var encoder = new Encoder();
        codeStarts(encoder, block.starts());
        codeRows(encoder, block, revisions, version);
        byte[] coded = encoder.finish();
        byte[] section = Arrays.copyOf(coded, coded.length + 1);
        section[coded.length] = version;
        return section;
    }

    static byte version(byte[] section) {
        return section[section.length - 1];
    }

    static Block decode(byte[] section, Revisions revisions) throws IOException {
        byte version = version(section);
        if (version < 1 || version > DOUBTED_VERSION) {
            throw new IOException("its coding is of version " + version + ", which needs a newer release");
        }
        var decoder = new Decoder(section);
        int[] starts = codeStarts(decoder, new int[Block.MAX_UNITS + 1]);
        if (starts[starts.length - 1] > MAX_ROWS) {
            throw new IOException("it claims more than " + MAX_ROWS + " rows");
        }
        Block block = Block.allocate(starts);
        codeRows(decoder, block, revisions, version);
        return block;
    }

    private static int[] codeStarts(Coder coder, int[] starts) {
        int units = coder.code(Contexts.COUNT, starts.length - 1);
        int rows = 0;
        for (int unit = 0; unit < units; unit++) {
            rows = coder.code(Contexts.COUNT, starts[unit + 1] - starts[unit], rows);
            starts[unit + 1] = starts[unit] + rows;
        }
        return Arrays.copyOf(starts, units + 1);
    }

    private static void codeRows(Coder coder, Block block, Revisions revisions, byte version) {
        var commands = new CommandModel(coder, block, revisions, version);
        var records = new RecordModel(coder, block, commands.millis);
        var counters = new CounterModel(coder, block, commands.millis, version >= DOUBTED_VERSION);
        for (int unit = 0; unit < block.units(); unit++) {
            commands.code(block.starts()[unit], block.starts()[unit + 1]);
            records.code(block.starts()[unit], block.starts()[unit + 1]);
            if (version >= COUNTED_VERSION) {
                counters.code(block.starts()[unit], block.starts()[unit + 1]);
            }
        }
    }
}
