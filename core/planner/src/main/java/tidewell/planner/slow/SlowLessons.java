package tidewell.planner.slow;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tidewell.planner.estimate.Lesson;

/** Puts what is known of slow units before the quick units' lessons, and takes it off again. A piece with none is left as it is. */
final class SlowLessons {
    /** No version of the quick units' lessons is negative. */
    private static final int VERSION = -2;

    private static final int MOST_LESSON_BYTES = 224;

    /** The lesson of the aim stands like a unit's, at a place that none has. A planner that does not know it passes over it. */
    private static final int PLACE_OF_THE_AIM = Integer.MAX_VALUE / 2;

    private SlowLessons() {}

    /** @param units of the slots from one on, in steps of so many */
    static ByteString before(
            ByteString quick, LastingAim aim, List<SlowUnit> units, int fromSlot, int step, double nowSeconds) {
        if (units.isEmpty()) {
            return quick;
        }
        var bytes = ByteBuffer.allocate((2 + units.size()) * MOST_LESSON_BYTES)
                .putInt(VERSION)
                .putInt(1 + units.size());
        var lesson = Lesson.into(bytes, nowSeconds);
        put(bytes, PLACE_OF_THE_AIM, () -> aim.recall(lesson, nowSeconds));
        for (SlowUnit unit : units) {
            put(bytes, (unit.slot() - fromSlot) / step, () -> unit.recall(lesson, nowSeconds));
        }
        return ByteString.copyFrom(bytes.flip()).concat(quick);
    }

    private static void put(ByteBuffer bytes, int place, Runnable writing) {
        int start = bytes.putInt(place).putInt(0).position();
        writing.run();
        bytes.putInt(start - Integer.BYTES, bytes.position() - start);
    }

    /** Returns the quick units' part. */
    static ByteString teach(
            ByteString piece, LastingAim aim, IntFunction<@Nullable SlowUnit> byPlace, double takenSeconds) {
        if (piece.size() < Integer.BYTES
                || piece.substring(0, Integer.BYTES).asReadOnlyByteBuffer().getInt() != VERSION) {
            return piece;
        }
        ByteBuffer bytes = piece.asReadOnlyByteBuffer().slice().position(Integer.BYTES);
        var lesson = Lesson.from(bytes, takenSeconds);
        for (int left = bytes.getInt(); left > 0; left--) {
            int place = bytes.getInt();
            SlowUnit unit = byPlace.apply(place);
            int end = bytes.getInt() + bytes.position();
            if (unit != null) {
                unit.recall(lesson, takenSeconds);
            } else if (place == PLACE_OF_THE_AIM) {
                aim.recall(lesson, takenSeconds);
            }
            bytes.position(end);
        }
        return piece.substring(bytes.position());
    }
}
