package tidewell.protocol;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import tidewell.protocol.kinds.KindFinding;

/**
 * What a few pools and shards have each measured of each kind of hardware, and what follows from that for any other.
 * Immutable. See journal/decisions/kinds-in-the-catalog.md.
 */
public final class Findings {
    public static final Findings NONE = of(List.of());

    /** A finding takes about 90 bytes, so all take 100 KB at most. A further kind is learned by each pool alone. */
    public static final int MOST_KINDS = 200;

    /** Of each kind. Two bad fits are outvoted. */
    public static final int MOST_LOGS = 5;

    /** A fit hardly improves with more moves than this. */
    private static final int AMPLE_MOVES = 200;

    // Two findings agree if they differ by no more than these.
    private static final double LAG_SHARE = 0.3;
    private static final double LAG_SECONDS = 0.15;
    private static final double DAMPING = 0.2;
    private static final double THRESHOLD_SHARE = 0.3;

    private static final Comparator<KindFinding> BY_WEIGHT = Comparator.comparingInt(Findings::weight);
    private static final List<ToDoubleFunction<KindFinding>> THRESHOLDS =
            List.of(KindFinding::getMinW, KindFinding::getRestS, KindFinding::getWakeS, KindFinding::getStepW);

    private record Key(String maker, int number) {
        static Key of(KindFinding finding) {
            return new Key(finding.getMaker(), finding.getNumber());
        }
    }

    private final Map<Key, List<KindFinding>> byKind;

    private Findings(Map<Key, List<KindFinding>> byKind) {
        this.byKind = byKind;
    }

    /** @param stored as {@link #all} gave them */
    public static Findings of(List<KindFinding> stored) {
        var byKind = new LinkedHashMap<Key, List<KindFinding>>();
        stored.forEach(finding ->
                byKind.computeIfAbsent(Key.of(finding), _ -> new ArrayList<>()).add(finding));
        return new Findings(byKind);
    }

    public List<KindFinding> all() {
        return byKind.values().stream().flatMap(List::stream).toList();
    }

    /** With those of these that are news. */
    public Findings with(Collection<KindFinding> found) {
        var next = new Findings(new LinkedHashMap<>(byKind));
        found.forEach(next::take);
        return next;
    }

    /** Those of these that {@link #with} would keep. */
    public List<KindFinding> newsAmong(Collection<KindFinding> found) {
        return with(found).all().stream()
                .filter(finding -> !ofKind(Key.of(finding)).contains(finding))
                .toList();
    }

    /** A log replaces its own finding if it has found otherwise, and any if it has twice the moves. */
    private void take(KindFinding finding) {
        Key key = Key.of(finding);
        var kept = new ArrayList<>(ofKind(key));
        if (!isPossible(finding) || (kept.isEmpty() && byKind.size() >= MOST_KINDS)) {
            return;
        }
        Optional<KindFinding> own = kept.stream()
                .filter(other -> other.getLog().equals(finding.getLog()))
                .findAny();
        Optional<KindFinding> rival = own.or(() -> kept.stream().min(BY_WEIGHT).filter(_ -> kept.size() >= MOST_LOGS));
        boolean stands =
                rival.filter(other -> weight(finding) < 2 * weight(other)).isPresent()
                        && own.filter(former -> supersedes(finding, former)).isEmpty();
        if (!stands) {
            rival.ifPresent(kept::remove);
            kept.add(finding);
            byKind.put(key, kept);
        }
    }

    /** A planner that has just begun may not have met a threshold yet, and its first fits are rough. */
    private static boolean supersedes(KindFinding finding, KindFinding former) {
        return 2 * weight(finding) >= weight(former)
                && (!agree(finding, former)
                        || THRESHOLDS.stream()
                                .anyMatch(threshold -> !isNear(
                                        threshold.applyAsDouble(finding),
                                        threshold.applyAsDouble(former),
                                        THRESHOLD_SHARE,
                                        0)));
    }

    /**
     * What a log may start from: the finding that most others agree with, if that makes a majority and at least two.
     * Otherwise only what its own pool has found, so that one bad fit misleads no other pool.
     */
    public Optional<KindFinding> knownTo(String log, String maker, int number) {
        List<KindFinding> found = ofKind(new Key(maker, number));
        return found.stream()
                .filter(finding -> support(finding, found) > Math.max(1, found.size() / 2))
                .max(Comparator.<KindFinding>comparingLong(finding -> support(finding, found))
                        .thenComparing(BY_WEIGHT))
                .map(best -> best.toBuilder()
                        .setMinW(median(found, KindFinding::getMinW))
                        .setRestS(median(found, KindFinding::getRestS))
                        .setWakeS(median(found, KindFinding::getWakeS))
                        .setStepW(median(found, KindFinding::getStepW))
                        .build())
                .or(() -> found.stream()
                        .filter(finding -> Shards.poolOf(finding.getLog()).equals(Shards.poolOf(log)))
                        .max(BY_WEIGHT));
    }

    private List<KindFinding> ofKind(Key key) {
        return byKind.getOrDefault(key, List.of());
    }

    private static long support(KindFinding finding, List<KindFinding> found) {
        return found.stream().filter(other -> agree(finding, other)).count();
    }

    /** The lower one, so that a threshold needs a majority too. */
    private static float median(List<KindFinding> found, ToDoubleFunction<KindFinding> threshold) {
        return (float) found.stream().mapToDouble(threshold).sorted().toArray()[(found.size() - 1) / 2];
    }

    /** A fit can trade dead time for settling time, so only their sum is compared. */
    private static boolean agree(KindFinding one, KindFinding other) {
        return isNear(one.getDeadS() + one.getTauS(), other.getDeadS() + other.getTauS(), LAG_SHARE, LAG_SECONDS)
                && isNear(one.getDamping(), other.getDamping(), 0, DAMPING);
    }

    private static boolean isNear(double one, double other, double share, double slack) {
        return Math.abs(one - other) <= share * Math.max(one, other) + slack;
    }

    private static int weight(KindFinding finding) {
        return Math.min(finding.getMoves(), AMPLE_MOVES);
    }

    /** One that is stored outlasts every restart, so no planner must fail on it. */
    private static boolean isPossible(KindFinding finding) {
        return DoubleStream.of(finding.getTauS(), finding.getLinearShare(), finding.getDamping())
                        .allMatch(value -> value > 0 && Double.isFinite(value))
                && DoubleStream.concat(
                                DoubleStream.of(
                                        finding.getDeadS(),
                                        finding.getShortRestS(),
                                        finding.getJitterS(),
                                        finding.getRoundingW2()),
                                THRESHOLDS.stream().mapToDouble(threshold -> threshold.applyAsDouble(finding)))
                        .allMatch(value -> value >= 0 && Double.isFinite(value));
    }
}
