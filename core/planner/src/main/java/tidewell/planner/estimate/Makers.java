package tidewell.planner.estimate;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import tidewell.protocol.kinds.KindFinding;

/** The makers of a pool's units. */
public final class Makers {
    private final Map<String, Maker> byName = new HashMap<>();
    private final List<Maker> byNumber = new ArrayList<>();
    private boolean anyQuiet;
    private Known known = (_, _) -> Optional.empty();

    /** What is known of a maker's kind from outside this planner. */
    public interface Known {
        Optional<KindFinding> of(String maker, int number);
    }

    /** For the kinds that are enrolled from now on. */
    public void startFrom(Known next) {
        known = next;
    }

    /** Does the same for those that are enrolled already, and tells the listener the slots of their units. */
    public void teachUnmeasured(List<TrackedUnit> units, IntConsumer taught) {
        Set<Kind> kinds = new HashSet<>();
        byNumber.forEach(maker -> maker.kinds().filter(maker::teach).forEach(kinds::add));
        for (int slot = 0; slot < units.size() && !kinds.isEmpty(); slot++) {
            if (kinds.contains(units.get(slot).kind)) {
                units.get(slot).unsettle();
                taught.accept(slot);
            }
        }
    }

    /** From now on no idle unit is presumed to sleep. Says whether any could be. */
    public boolean stopPresumingSleep() {
        List<Kind> kinds = byNumber.stream()
                .flatMap(Maker::kinds)
                .filter(Kind::presumesSleep)
                .toList();
        kinds.forEach(Kind::stopPresumingSleep);
        return !kinds.isEmpty();
    }

    /** What this planner's own readings have measured. */
    public List<KindFinding> findings(String log) {
        return byNumber.stream()
                .flatMap(maker -> maker.kinds()
                        .flatMap(kind -> kind.finding().stream())
                        .map(finding -> finding.setMaker(maker.name).setLog(log).build()))
                .toList();
    }

    public Maker enrolled(String name) {
        // All pools then share the key, which stays in the processor's cache.
        return byName.computeIfAbsent(name.intern(), _ -> {
            byNumber.add(new Maker(name, byNumber.size(), (maker, number) -> known.of(maker, number)));
            return byNumber.getLast();
        });
    }

    public void cloudHeard(String name, double atSeconds) {
        Maker maker = byName.get(name);
        if (maker != null) {
            maker.cloudHeard(atSeconds);
        }
    }

    public void judge(double listenedSeconds) {
        anyQuiet = false;
        for (Maker maker : byNumber) {
            maker.judge(listenedSeconds);
            anyQuiet |= maker.isQuiet();
        }
    }

    public int count() {
        return byNumber.size();
    }

    public boolean isAnyQuiet() {
        return anyQuiet;
    }

    public boolean isQuiet(int number) {
        return byNumber.get(number).isQuiet();
    }

    public boolean isAnyFading(double nowSeconds) {
        return anyQuiet && byNumber.stream().anyMatch(maker -> maker.isFading(nowSeconds));
    }

    public Collection<Maker> byName() {
        return byNumber.stream()
                .sorted(Comparator.comparing(maker -> maker.name))
                .toList();
    }
}
