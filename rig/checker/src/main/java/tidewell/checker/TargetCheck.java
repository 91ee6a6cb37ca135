package tidewell.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tidewell.checker.Journals.Attempt;
import tidewell.checker.Journals.Exported;
import tidewell.checker.Journals.Notice;
import tidewell.scenario.Target;

/** Ties the scenario's targets to the operator's attempts, and checks promise 1. */
record TargetCheck(Drill drill, Journals journals, Findings findings) {
    private static final int DUE_SLACK_MILLIS = 2;
    private static final double MAX_EARLY_MICROS = 5_000;
    private static final double CLOCK_DOUBT_MICROS = 50_000;
    private static final double SAME_KW = 1e-3;

    /** One for each of the scenario's targets. */
    Map<Target, Offered> match() {
        Map<InPool, List<Attempt>> byMillis = journals.attempts().stream()
                .filter(attempt -> Double.isFinite(attempt.dueMicros()))
                .collect(groupingBy(attempt -> new InPool(attempt.pool(), millis(drill.seconds(attempt.dueMicros())))));
        Map<InPool, List<Notice>> notices =
                journals.notices().stream().collect(groupingBy(notice -> new InPool(notice.pool(), notice.epoch())));
        Map<InPool, List<Exported>> carries = journals.revisions().stream()
                .filter(Exported::beginsCarry)
                .collect(groupingBy(row -> new InPool(row.pool(), row.seq())));
        Map<String, Long> lastSeq = new HashMap<>();
        Map<Target, Offered> offered = new LinkedHashMap<>();
        for (Target target : drill.scenario.targets()) {
            List<Attempt> attempts = take(byMillis, target);
            List<Attempt> accepted = isSentAsWritten(target, attempts, lastSeq)
                    ? attempts.stream().filter(Attempt::accepted).toList()
                    : List.of();
            long epoch = accepted.isEmpty() ? Cell.NONE : accepted.getFirst().epoch();
            List<Long> carried = accepted.stream()
                    .limit(1)
                    .flatMap(attempt ->
                            carries.getOrDefault(new InPool(attempt.pool(), attempt.seq()), List.of()).stream())
                    .map(row -> row.revision().epoch())
                    .sorted()
                    .toList();
            offered.put(
                    target,
                    new Offered(
                            target,
                            drill.clock(target.atSeconds()),
                            drill.scenario.deadlineMillis(target.pool()) * 1000.0,
                            epoch,
                            carried,
                            accepted.stream()
                                    .mapToDouble(Attempt::answeredMicros)
                                    .min()
                                    .orElse(Double.POSITIVE_INFINITY),
                            accepted.isEmpty()
                                    ? List.of()
                                    : Stream.concat(Stream.of(epoch), carried.stream())
                                            .flatMap(each ->
                                                    notices
                                                            .getOrDefault(new InPool(target.pool(), each), List.of())
                                                            .stream())
                                            .toList()));
        }
        if (!byMillis.isEmpty()) {
            findings.doubt("targets", "operator.csv has " + byMillis.size() + " targets that the scenario does not");
        }
        return offered;
    }

    private static List<Attempt> take(Map<InPool, List<Attempt>> byMillis, Target target) {
        List<Attempt> attempts = new ArrayList<>();
        for (int slack = -DUE_SLACK_MILLIS; slack <= DUE_SLACK_MILLIS; slack++) {
            Optional.ofNullable(byMillis.remove(new InPool(target.pool(), millis(target.atSeconds()) + slack)))
                    .ifPresent(attempts::addAll);
        }
        return attempts;
    }

    private boolean isSentAsWritten(Target target, List<Attempt> attempts, Map<String, Long> lastSeq) {
        String name = Offered.name(target);
        if (attempts.isEmpty() || !attempts.stream().allMatch(attempt -> same(attempt.targetKw(), target.kw()))) {
            findings.doubt("targets", name + " is not in operator.csv at that time with that value");
            return false;
        }
        long seq = attempts.getFirst().seq();
        if (attempts.stream().anyMatch(attempt -> attempt.seq() != seq)
                || seq <= lastSeq.getOrDefault(target.pool(), -1L)) {
            findings.doubt("targets", name + " does not have one seq, above the last target's");
        }
        lastSeq.put(target.pool(), seq);
        double lateMicros =
                attempts.stream().mapToDouble(Attempt::sentMicros).min().orElseThrow()
                        - drill.clock(target.atSeconds());
        if (!(lateMicros >= -MAX_EARLY_MICROS && lateMicros <= Rules.SECOND_MICROS)) {
            findings.doubt(
                    "targets", name + " was first sent " + Math.round(lateMicros / 1000) + " ms from its due time");
        }
        return true;
    }

    /** Promise 1. */
    void checkKept() {
        Map<InPool, List<Attempt>> attempts =
                journals.attempts().stream().collect(groupingBy(row -> new InPool(row.pool(), row.seq())));
        Map<InPool, List<Exported>> exported =
                journals.revisions().stream().collect(groupingBy(row -> new InPool(row.pool(), row.seq())));
        Set<InPool> seqs = new TreeSet<>(InPool.ORDER);
        seqs.addAll(attempts.keySet());
        seqs.addAll(exported.keySet());
        Map<String, Long> newestEpoch = new HashMap<>();
        for (InPool seq : seqs) {
            List<Exported> rows = exported.getOrDefault(seq, List.of());
            problem(attempts.getOrDefault(seq, List.of()), rows)
                    .or(() -> rows.isEmpty() ? Optional.empty() : outOfOrder(rows, newestEpoch))
                    .ifPresent(problem ->
                            findings.breach(Promise.DURABLE, seq.pool() + " seq " + seq.number() + " " + problem));
        }
        checkCarriesInTurn();
    }

    /** A target is carried on only until the next one is proposed. */
    private void checkCarriesInTurn() {
        List<Exported> firsts = journals.revisions().stream()
                .filter(row -> row.revision().number() == 0 && row.revision().epoch() != Cell.NONE)
                .sorted(Comparator.comparing(Exported::pool)
                        .thenComparingLong(row -> row.revision().epoch()))
                .toList();
        for (int i = 1; i < firsts.size(); i++) {
            Exported one = firsts.get(i - 1);
            Exported next = firsts.get(i);
            if (one.pool().equals(next.pool())
                    && (one.beginsCarry() || next.beginsCarry())
                    && one.proposedMicros(drill.clocks) > next.proposedMicros(drill.clocks) + CLOCK_DOUBT_MICROS) {
                findings.breach(
                        Promise.DURABLE,
                        one.name() + " was proposed after epoch "
                                + next.revision().epoch());
            }
        }
    }

    private static Optional<String> problem(List<Attempt> attempts, List<Exported> rows) {
        Set<Long> promised =
                attempts.stream().filter(Attempt::accepted).map(Attempt::epoch).collect(toCollection(TreeSet::new));
        TreeSet<Long> carried = epochs(rows.stream().filter(Exported::beginsCarry));
        TreeSet<Long> epochs = epochs(rows.stream());
        epochs.removeAll(carried);
        if (!carried.isEmpty() && (epochs.isEmpty() || carried.first() < epochs.last())) {
            return Optional.of("is carried on without an earlier epoch");
        }
        if (rows.isEmpty()) {
            return promised.isEmpty() ? Optional.empty() : Optional.of("was accepted, but is not in epochs.csv");
        }
        if (attempts.stream().allMatch(attempt -> attempt.answer().equals("refused"))) {
            return Optional.of("was " + (attempts.isEmpty() ? "never sent" : "refused") + ", but is in epochs.csv");
        }
        if (Stream.concat(promised.stream(), epochs.stream()).distinct().count() > 1 || epochs.contains(Cell.NONE)) {
            return Optional.of("was accepted as epochs " + promised + " and exported as " + epochs);
        }
        if (!rows.stream()
                .allMatch(row -> same(row.targetKw(), attempts.getFirst().targetKw()))) {
            return Optional.of("has another value in epochs.csv");
        }
        Set<Revision> revisions = rows.stream().map(Exported::revision).collect(toSet());
        if (revisions.size() < rows.size()
                || !revisions.stream().allMatch(revision -> revisions.contains(new Revision(revision.epoch(), 0)))) {
            return Optional.of("lacks revision 0 or repeats a revision");
        }
        return Optional.empty();
    }

    private static TreeSet<Long> epochs(Stream<Exported> rows) {
        return rows.map(row -> row.revision().epoch()).collect(toCollection(TreeSet::new));
    }

    private static Optional<String> outOfOrder(List<Exported> rows, Map<String, Long> newestEpoch) {
        TreeSet<Long> epochs = epochs(rows.stream());
        long epoch = epochs.first();
        long before = newestEpoch.getOrDefault(rows.getFirst().pool(), -1L);
        newestEpoch.put(rows.getFirst().pool(), epochs.last());
        return epoch > before ? Optional.empty() : Optional.of("has epoch " + epoch + ", after epoch " + before);
    }

    private static boolean same(double oneKw, double otherKw) {
        return Math.abs(oneKw - otherKw) < SAME_KW;
    }

    private static long millis(double seconds) {
        return (long) Math.rint(seconds * 1000);
    }
}
