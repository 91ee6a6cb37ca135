package tidewell.simulator.conformance;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Puts one agent to the rules, one after another. */
final class Examination {
    enum Result {
        KEPT,
        BROKEN,
        UNTESTED,
        SKIPPED
    }

    record Verdict(String rule, Result result, String detail) {}

    private final Probe probe;
    private final Consumer<Verdict> progress;
    private final List<Verdict> verdicts = new ArrayList<>();

    private Examination(Probe probe, Consumer<Verdict> progress) {
        this.probe = probe;
        this.progress = progress;
    }

    /** An agent that does not join is tested no further. */
    static List<Verdict> run(Probe probe, List<Rule> rules, Consumer<Verdict> progress) throws InterruptedException {
        var examination = new Examination(probe, progress);
        if (examination.test(new Rule("hello", "says Hello over MQTT 5, and then reports", Examination::join))) {
            for (Rule rule : rules) {
                examination.test(rule);
            }
            examination.test(new Rule("wire", "sends nothing that a node would disconnect it for", Examination::wire));
        }
        return examination.verdicts;
    }

    private boolean test(Rule rule) throws InterruptedException {
        Verdict verdict;
        try {
            rule.test().run(probe);
            verdict = new Verdict(rule.name(), Result.KEPT, rule.statement());
        } catch (Finding finding) {
            verdict = new Verdict(rule.name(), finding.result, String.valueOf(finding.getMessage()));
        }
        verdicts.add(verdict);
        progress.accept(verdict);
        return verdict.result == Result.KEPT;
    }

    private static void join(Probe probe) throws InterruptedException {
        if (probe.boot().isEmpty()) {
            wire(probe);
            throw Finding.broken(
                    probe.nodes.unit().isEmpty() ? "no Hello came" : "it was welcomed, but sent no report");
        }
        probe.expect(probe.answerMillis(), _ -> true, "it does not report to the first holder in its Welcome");
    }

    private static void wire(Probe probe) {
        Optional<String> complaint = probe.nodes.complaint();
        if (complaint.isPresent()) {
            throw Finding.broken(complaint.get());
        }
    }
}
