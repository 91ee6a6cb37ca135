package tidewell.planner.estimate;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A piece of a checkpoint: what a planner has learned of some units and their kinds, and their last few reports would not
 * show again. Nothing in it dates a report, and what bounds an unread unit is dated, so no proof rests on its being new.
 *
 * <p>After the header come the responses of the units and of the kinds, and then a {@link Lesson} for the pool, each unit
 * and each kind.
 */
public final class Lessons {
    private static final int VERSION = 3;

    /** Nothing depends on a planner's being older than this. */
    private static final double GROWN_SECONDS = 600;

    private static final int MOST_LESSON_BYTES = 256;

    private final ByteBuffer bytes;
    private final double ageSeconds;
    private final int unitCount;
    private final int kindCount;

    /** They must be {@linkplain #areReadable readable}. */
    public Lessons(ByteString piece) {
        bytes = piece.asReadOnlyByteBuffer().slice().position(Integer.BYTES);
        ageSeconds = bytes.getFloat();
        unitCount = bytes.getInt();
        kindCount = bytes.getInt();
    }

    public static boolean areReadable(ByteString piece) {
        return piece.size() >= Integer.BYTES && piece.asReadOnlyByteBuffer().getInt() == VERSION;
    }

    public static ByteString of(List<TrackedUnit> units, KeptLoads kept, Consumer<Lesson> pool, double nowSeconds) {
        List<Integer> firstOfKinds = firstOfKinds(units);
        int values = units.size() * UnitResponse.LESSON_VALUES + firstOfKinds.size() * Kind.LESSON_VALUES;
        var bytes = ByteBuffer.allocate(
                values * Float.BYTES + (1 + units.size() + firstOfKinds.size()) * MOST_LESSON_BYTES);
        bytes.putInt(VERSION).putFloat((float) Math.min(nowSeconds, GROWN_SECONDS));
        bytes.putInt(units.size()).putInt(firstOfKinds.size());
        firstOfKinds.forEach(first -> bytes.putInt(first).putInt(kindId(units.get(first))));

        FloatBuffer responses = takeValues(bytes, values);
        units.forEach(unit -> unit.response.teach(responses));
        firstOfKinds.forEach(first -> units.get(first).kind.teach(responses));

        var lesson = Lesson.into(bytes, nowSeconds);
        write(bytes, lesson, pool);
        units.forEach(unit -> write(bytes, lesson, subject(unit, kept)));
        firstOfKinds.forEach(first -> write(bytes, lesson, units.get(first).kind::recall));
        return ByteString.copyFrom(bytes.flip());
    }

    private static Consumer<Lesson> subject(TrackedUnit unit, KeptLoads kept) {
        return lesson -> {
            unit.recall(lesson);
            kept.recall(unit, lesson);
        };
    }

    private static void write(ByteBuffer bytes, Lesson lesson, Consumer<Lesson> subject) {
        int start = bytes.position() + 1;
        bytes.position(start);
        subject.accept(lesson);
        assert bytes.position() - start < MOST_LESSON_BYTES;
        bytes.put(start - 1, (byte) (bytes.position() - start));
    }

    /** For how long their planner, and those that it had learned from, had been listening. */
    public double ageSeconds() {
        return ageSeconds;
    }

    /**
     * A unit that has been heard takes only its response, and only if that is surer than its own.
     *
     * @param units those that they are of, or the first of those
     * @param blank whether the planner has yet to hear any unit
     */
    public void teach(
            List<TrackedUnit> units, KeptLoads kept, Consumer<Lesson> pool, boolean blank, double takenSeconds) {
        // A unit may have changed its kind since.
        var kinds = new Kind[kindCount];
        for (int i = 0; i < kindCount; i++) {
            int first = bytes.getInt();
            int id = bytes.getInt();
            kinds[i] = units.stream()
                    .skip(first)
                    .filter(unit -> kindId(unit) == id)
                    .map(unit -> unit.kind)
                    .findFirst()
                    .orElseGet(() -> new Kind(0));
        }

        // Kinds come first, or the units would follow a change that their own lessons already hold.
        int unitValues = unitCount * UnitResponse.LESSON_VALUES;
        FloatBuffer responses =
                takeValues(bytes, unitValues + kindCount * Kind.LESSON_VALUES).position(unitValues);
        for (Kind kind : kinds) {
            kind.learn(responses);
        }
        responses.rewind();
        units.forEach(unit -> unit.response.adoptIfSurer(responses));

        var lesson = Lesson.from(bytes, takenSeconds);
        read(lesson, blank, pool);
        for (TrackedUnit unit : units) {
            read(lesson, !unit.link.everHeard(), subject(unit, kept));
        }
        for (int i = units.size(); i < unitCount; i++) {
            read(lesson, false, _ -> {});
        }
        for (Kind kind : kinds) {
            read(lesson, blank, kind::recall);
            kind.countVotes();
        }
    }

    private void read(Lesson lesson, boolean wanted, Consumer<Lesson> subject) {
        int size = Byte.toUnsignedInt(bytes.get());
        int end = bytes.position() + size;
        if (wanted) {
            subject.accept(lesson);
            assert bytes.position() == end;
        }
        bytes.position(end);
    }

    private static FloatBuffer takeValues(ByteBuffer bytes, int values) {
        FloatBuffer taken = bytes.asFloatBuffer();
        bytes.position(bytes.position() + values * Float.BYTES);
        return taken;
    }

    private static int kindId(TrackedUnit unit) {
        return unit.maker.name.hashCode() * Kind.COUNT + unit.kind.number;
    }

    private static List<Integer> firstOfKinds(List<TrackedUnit> units) {
        Set<Kind> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        var firsts = new ArrayList<Integer>();
        for (int i = 0; i < units.size(); i++) {
            if (seen.add(units.get(i).kind)) {
                firsts.add(i);
            }
        }
        return firsts;
    }
}
