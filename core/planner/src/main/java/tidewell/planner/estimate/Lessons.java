package tidewell.planner.estimate;

import java.nio.FloatBuffer;
import java.util.List;

/** What one replica tells another of some units: the response of each, and then what it knows of each kind among them. */
public final class Lessons {
    private Lessons() {}

    public static float[] of(List<TrackedUnit> units) {
        List<Kind> kinds = kinds(units);
        var lessons = FloatBuffer.allocate(units.size() * Response.LESSON_VALUES + kinds.size() * Kind.LESSON_VALUES);
        units.forEach(unit -> unit.response.teach(lessons));
        kinds.forEach(kind -> kind.teach(lessons));
        return lessons.array();
    }

    /** Lessons for another number of units or kinds are ignored. */
    public static void learn(List<TrackedUnit> units, float[] lessons) {
        List<Kind> kinds = kinds(units);
        int unitValues = units.size() * Response.LESSON_VALUES;
        if (lessons.length != unitValues + kinds.size() * Kind.LESSON_VALUES) {
            return;
        }
        // Kinds come first, or the units would follow a change that their own lessons already hold.
        var unread = FloatBuffer.wrap(lessons).position(unitValues);
        kinds.forEach(kind -> kind.learn(unread));
        unread.rewind();
        units.forEach(unit -> unit.response.adoptIfSurer(unread));
    }

    private static List<Kind> kinds(List<TrackedUnit> units) {
        return units.stream().map(unit -> unit.kind).distinct().toList();
    }
}
