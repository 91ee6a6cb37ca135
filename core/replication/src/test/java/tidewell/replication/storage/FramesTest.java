package tidewell.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.replication.format.DiskRecord;
import tidewell.replication.model.ProtobufRopes;
import tidewell.replication.storage.Frames.Ending;

class FramesTest {
    private static final int SECTOR_BYTES = 512;

    @Test
    void aLastWriteThatIsBlankFromAnySectorOnIsTorn() throws IOException {
        // The second record's head and content come to lie across a sector's edge in every way.
        for (int firstBytes = 1; firstBytes <= SECTOR_BYTES; firstBytes++) {
            byte[] file =
                    Frames.frame(List.of(record(firstBytes), record(2_000))).toByteArray();
            int firstEnd = Frames.HEAD_BYTES + record(firstBytes).size();
            for (int from = (file.length - 1) / SECTOR_BYTES * SECTOR_BYTES; from >= firstEnd; from -= SECTOR_BYTES) {
                Arrays.fill(file, from, file.length, (byte) 0);

                var scan = Frames.scan(ByteString.copyFrom(file));

                assertThat(scan.ending()).isEqualTo(Ending.TORN);
                assertThat(scan.sound().size()).isEqualTo(firstEnd);
            }
        }
    }

    @Test
    void aBlankSectorWithContentAfterItIsDamage() throws IOException {
        byte[] file = Frames.frame(List.of(record(1_000), record(1_000))).toByteArray();
        Arrays.fill(file, SECTOR_BYTES, 2 * SECTOR_BYTES, (byte) 0);

        assertThat(Frames.scan(ByteString.copyFrom(file)).ending()).isEqualTo(Ending.DAMAGED);
    }

    private static ByteString record(int bytes) {
        return ProtobufRopes.field(DiskRecord.SNAPSHOT_PIECE_FIELD_NUMBER, ByteString.copyFromUtf8("x".repeat(bytes)));
    }
}
