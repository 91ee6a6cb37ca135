package tidewell.iec104;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Optional;

/** CP56Time2a. The station reads and writes it as UTC, and never sets the summer-time bit. */
final class TimeTag {
    static final int BYTES = 7;

    private static final int CENTURY = 2000;
    private static final int INVALID = 0x80;

    private TimeTag() {}

    static ByteString encode(Instant instant) {
        var time = instant.atOffset(ZoneOffset.UTC);
        var bytes = ByteBuffer.allocate(BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putShort((short) (time.getSecond() * 1000 + time.get(ChronoField.MILLI_OF_SECOND)))
                .put((byte) time.getMinute())
                .put((byte) time.getHour())
                .put((byte) (time.getDayOfWeek().getValue() << 5 | time.getDayOfMonth()))
                .put((byte) time.getMonthValue())
                .put((byte) (time.getYear() % 100));
        return ByteString.copyFrom(bytes.flip());
    }

    /** Empty if it is marked invalid, or is no date. */
    static Optional<Instant> decode(ByteBuffer bytes) {
        int millis = Short.toUnsignedInt(bytes.getShort());
        int minute = bytes.get();
        int hour = bytes.get() & 0x1F;
        int day = bytes.get() & 0x1F;
        int month = bytes.get() & 0x0F;
        int year = CENTURY + (bytes.get() & 0x7F);
        try {
            var time = LocalDateTime.of(year, month, day, hour, minute & 0x3F, millis / 1000);
            return (minute & INVALID) == 0
                    ? Optional.of(time.toInstant(ZoneOffset.UTC).plusMillis(millis % 1000))
                    : Optional.empty();
        } catch (DateTimeException noDate) {
            return Optional.empty();
        }
    }
}
