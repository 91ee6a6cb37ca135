package tidewell.protocol;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import tidewell.protocol.log.Steps;

/** Power that changes in steps over time, and is zero before the first. Times are seconds of UTC. */
public final class StepFunction {
    private final TreeMap<Long, Long> wattsFrom = new TreeMap<>();

    private final long wattsBefore;

    public StepFunction(Steps steps) {
        this(steps, 0);
    }

    /** With another value than zero before the first step. */
    public StepFunction(Steps steps, long wattsBefore) {
        this.wattsBefore = wattsBefore;
        for (int i = 0; i < steps.getFromSCount(); i++) {
            wattsFrom.put(steps.getFromS(i), steps.getWatts(i));
        }
    }

    public static long wattsAt(Steps steps, long second) {
        int step = stepAt(steps, second);
        return step < 0 ? 0 : steps.getWatts(step);
    }

    /** A load never changes the past, but may forget it. This has the later steps, and the earlier ones from before those begin. */
    public static Steps joined(Steps earlier, Steps later) {
        int kept = later.getFromSCount() == 0 ? earlier.getFromSCount() : stepAt(earlier, later.getFromS(0) - 1) + 1;
        return Steps.newBuilder()
                .addAllFromS(earlier.getFromSList().subList(0, kept))
                .addAllWatts(earlier.getWattsList().subList(0, kept))
                .mergeFrom(later)
                .build();
    }

    /** The number of the step that is in force, or -1 before the first. */
    public static int stepAt(Steps steps, long second) {
        int found = Collections.binarySearch(steps.getFromSList(), second);
        return found >= 0 ? found : -found - 2;
    }

    public void set(long fromSecond, long untilSecond, long watts) {
        Map.Entry<Long, Long> after = wattsFrom.floorEntry(untilSecond);
        wattsFrom.put(untilSecond, after == null ? wattsBefore : after.getValue());
        wattsFrom.subMap(fromSecond, untilSecond).clear();
        wattsFrom.put(fromSecond, watts);
    }

    /** Keeps the step that is in force then, and all later ones. */
    public void forgetBefore(long second) {
        Long inForce = wattsFrom.floorKey(second);
        if (inForce != null) {
            wattsFrom.headMap(inForce).clear();
        }
    }

    /** Without the steps that change nothing, but for the first, which says when the function began. */
    public Steps toSteps() {
        var steps = Steps.newBuilder();
        wattsFrom.forEach((second, watts) -> {
            if (steps.getWattsCount() == 0 || steps.getWatts(steps.getWattsCount() - 1) != watts) {
                steps.addFromS(second).addWatts(watts);
            }
        });
        return steps.build();
    }
}
