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

    private SlowLessons() {}

    /** @param units of the slots from one on, in steps of so many */
    static ByteString before(ByteString quick, List<SlowUnit> units, int fromSlot, int step, double nowSeconds) {
        if (units.isEmpty()) {
            return quick;
        }
        var bytes = ByteBuffer.allocate((1 + units.size()) * MOST_LESSON_BYTES)
                .putInt(VERSION)
                .putInt(units.size());
        var lesson = Lesson.into(bytes, nowSeconds);
        for (SlowUnit unit : units) {
            int start = bytes.putInt((unit.slot() - fromSlot) / step).putInt(0).position();
            unit.recall(lesson, nowSeconds);
            bytes.putInt(start - Integer.BYTES, bytes.position() - start);
        }
        return ByteString.copyFrom(bytes.flip()).concat(quick);
    }

    /** Returns the quick units' part. */
    static ByteString teach(ByteString piece, IntFunction<@Nullable SlowUnit> byPlace, double takenSeconds) {
        if (piece.size() < Integer.BYTES
                || piece.substring(0, Integer.BYTES).asReadOnlyByteBuffer().getInt() != VERSION) {
            return piece;
        }
        ByteBuffer bytes = piece.asReadOnlyByteBuffer().slice().position(Integer.BYTES);
        var lesson = Lesson.from(bytes, takenSeconds);
        for (int left = bytes.getInt(); left > 0; left--) {
            SlowUnit unit = byPlace.apply(bytes.getInt());
            int end = bytes.getInt() + bytes.position();
            if (unit != null) {
                unit.recall(lesson, takenSeconds);
            }
            bytes.position(end);
        }
        return piece.substring(bytes.position());
    }
}
