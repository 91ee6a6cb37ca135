package tidewell.settlement.segment;

import java.io.IOException;
import java.util.Arrays;

/**
 * Stores a block as what its rows' models fail to predict. The models are part of the format: every constant in them
 * is fixed for this {@link #VERSION}. Java's floating-point arithmetic gives the same bits on every machine.
 */
final class BlockCodec {
    private static final byte VERSION = 1;
    private static final int MAX_ROWS = 1 << 25;

    private BlockCodec() {}

    static byte[] encode(Block block, Revisions revisions) throws IOException {
        var encoder = new Encoder();
        codeStarts(encoder, block.starts());
        codeRows(encoder, block, revisions);
        byte[] coded = encoder.finish();
        byte[] section = Arrays.copyOf(coded, coded.length + 1);
        section[coded.length] = VERSION;
        return section;
    }

    static Block decode(byte[] section, Revisions revisions) throws IOException {
        if (section[section.length - 1] != VERSION) {
            throw new IOException(
                    "its coding is of version " + section[section.length - 1] + ", which needs a newer release");
        }
        var decoder = new Decoder(section);
        int[] starts = codeStarts(decoder, new int[Block.MAX_UNITS + 1]);
        if (starts[starts.length - 1] > MAX_ROWS) {
            throw new IOException("it claims more than " + MAX_ROWS + " rows");
        }
        Block block = Block.allocate(starts);
        codeRows(decoder, block, revisions);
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

    private static void codeRows(Coder coder, Block block, Revisions revisions) {
        var commands = new CommandModel(coder, block, revisions);
        var records = new RecordModel(coder, block, commands.millis);
        for (int unit = 0; unit < block.units(); unit++) {
            commands.code(block.starts()[unit], block.starts()[unit + 1]);
            records.code(block.starts()[unit], block.starts()[unit + 1]);
        }
    }
}
