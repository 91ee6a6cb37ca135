package tidewell.dispatch.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import tidewell.protocol.Baselines;
import tidewell.protocol.log.Declarations;

/** The baselines that the log has lately declared, by the second of UTC. None is ever replaced. */
public final class DeclaredBaselines {
    /** They are forgotten by their count, so a clock that leaps loses none that is still to come. */
    private static final int MOST_KEPT = 2 * Baselines.LONGEST_LEAD_SECONDS;

    private final SequencedMap<Long, Long> wattsBySecond = new LinkedHashMap<>();
    private List<Declarations.Joined> joined = List.of();

    /** As they were last logged. Some may have passed. */
    public List<Declarations.Joined> joined() {
        return joined;
    }

    public OptionalLong wattsAt(long second) {
        Long watts = wattsBySecond.get(second);
        return watts == null ? OptionalLong.empty() : OptionalLong.of(watts);
    }

    /** The second that was declared last, or 0 if none was. */
    public long newestSecond() {
        return isEmpty() ? 0 : wattsBySecond.lastEntry().getKey();
    }

    boolean isEmpty() {
        return wattsBySecond.isEmpty();
    }

    void apply(Declarations declared) {
        if (declared.getJoinedCount() > 0) {
            joined = declared.getJoinedList();
        }
        for (int i = 0; i < declared.getAtSCount(); i++) {
            wattsBySecond.putIfAbsent(declared.getAtS(i), declared.getWatts(i));
        }
        while (wattsBySecond.size() > MOST_KEPT) {
            wattsBySecond.pollFirstEntry();
        }
    }

    Declarations snapshot() {
        return Declarations.newBuilder()
                .addAllAtS(wattsBySecond.keySet())
                .addAllWatts(wattsBySecond.values())
                .addAllJoined(joined)
                .build();
    }

    void restore(Declarations snapshot) {
        wattsBySecond.clear();
        joined = List.of();
        apply(snapshot);
    }
}
