package tidewell.desk.record.cli;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Passes a table on, and notes whether it has more than its header. */
final class RowWatch extends FilterOutputStream {
    private int lines;

    RowWatch(OutputStream out) {
        super(out);
    }

    boolean hadARow() {
        return lines > 1;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int i = 0; i < length && !hadARow(); i++) {
            lines += bytes[offset + i] == '\n' ? 1 : 0;
        }
        out.write(bytes, offset, length);
    }
}
