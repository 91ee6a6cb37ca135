package tidewell.planner.estimate;

import java.nio.ByteBuffer;

/**
 * Learned values on their way into a checkpoint, or out of one. Each call takes the value that its caller has, and gives
 * the one that it is to have. So one method of a class both writes and reads, and the two cannot disagree.
 */
public final class Lesson {
    private final ByteBuffer bytes;
    private final boolean reading;

    /** When the checkpoint was taken. Times count from it, since no two planners share a clock. */
    private final double takenSeconds;

    private Lesson(ByteBuffer bytes, boolean reading, double takenSeconds) {
        this.bytes = bytes;
        this.reading = reading;
        this.takenSeconds = takenSeconds;
    }

    public static Lesson into(ByteBuffer bytes, double nowSeconds) {
        return new Lesson(bytes, false, nowSeconds);
    }

    public static Lesson from(ByteBuffer bytes, double takenSeconds) {
        return new Lesson(bytes, true, takenSeconds);
    }

    public boolean isRead() {
        return reading;
    }

    float real(double value) {
        if (reading) {
            return bytes.getFloat();
        }
        bytes.putFloat((float) value);
        return (float) value;
    }

    /** For a value that must not be rounded where it is written. */
    public double wide(double value) {
        float rounded = real(value);
        return reading ? rounded : value;
    }

    public double time(double seconds) {
        float afterSeconds = real(seconds - takenSeconds);
        return reading ? takenSeconds + afterSeconds : seconds;
    }

    public int whole(int value) {
        if (reading) {
            return bytes.getInt();
        }
        bytes.putInt(value);
        return value;
    }

    /** One beyond a byte's range is read as the nearest within it. */
    public int count(int value) {
        if (reading) {
            return bytes.get();
        }
        bytes.put((byte) Math.clamp(value, Byte.MIN_VALUE, Byte.MAX_VALUE));
        return value;
    }

    public boolean flag(boolean value) {
        return count(value ? 1 : 0) != 0;
    }
}
