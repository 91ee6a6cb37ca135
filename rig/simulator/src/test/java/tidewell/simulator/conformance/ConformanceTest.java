package tidewell.simulator.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import tidewell.agent.DataSheet;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Receipt;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;
import tidewell.protocol.unit.Spread;
import tidewell.simulator.conformance.Examination.Result;
import tidewell.simulator.conformance.Examination.Verdict;

/** Each examination mostly waits for reports, so they all run at once. */
@Tag("slow")
class ConformanceTest {
    private record Flaw(String rule, String finding, Consumer<JavaUnit> plant) {}

    private static final DataSheet SLOW = new DataSheet(2_000, 3_000, 10);

    private static final List<Flaw> FLAWS = List.of(
            new Flaw("reports", "it reports every", unit -> unit.reportPeriodMillis = 250),
            saying("reports", "does not count milliseconds", report -> report.setClockMs(report.getClockMs() * 1000)),
            saying("apply", "add up to", Report.Builder::clearHoldLeftMs),
            new Flaw("holders", "both holders", unit -> unit.choosing = holders -> holders.subList(0, 1)),
            hearing(
                    "order",
                    "an earlier revision",
                    (batch, _) -> batch.setRevision(batch.getRevision() == 4 ? 6 : batch.getRevision())),
            new Flaw("copies", "a copy", unit -> takeCopiesForNew(unit, 1)),
            hearing("token", "a lower token", (batch, _) -> batch.setToken(1)),
            hearing(
                    "token",
                    "which it had refused",
                    (batch, command) -> batch.setToken(command.getApplyByMs() == 0 ? 0 : batch.getToken())),
            hearing("deadline", "after its apply_by_ms", (_, command) -> command.setApplyByMs(Long.MAX_VALUE)),
            new Flaw("boot-id", "another boot", ConformanceTest::useOwnBootId),
            new Flaw("hold", "with its links down", unit -> unit.needsLinkToEndHold = true),
            saying("meter", "sign and unit", report -> report.setDeliveredW(-report.getDeliveredW())),
            saying("meter", "of -1000 W", report -> report.setDeliveredW(Math.abs(report.getDeliveredW()))),
            saying("meter", "-1000 W. Check", report -> report.setDeliveredW(report.getDeliveredW() & 0xFFFF)),
            counting(
                    "less down_j",
                    counters -> counters.setUpJ(counters.getUpJ() + counters.getDownJ())
                            .clearDownJ()),
            unfenced(1),
            unfenced(-1),
            new Flaw("deadline", "after its apply_by_ms", ConformanceTest::chargeLateUnderAnyNewStamp),
            hearing("deadline", "after its apply_by_ms", charging(command -> command.setApplyByMs(Long.MAX_VALUE))),
            hearing("hold", "with its links down", charging(command -> command.setHoldMs(command.getHoldMs() + 1_000))),
            hearing("keep-alive", "what is left of the lease", charging(Command.Builder::clearLeaseMs)),
            hearing("apply", "add up to", charging(command -> command.setHoldMs(command.getHoldMs() / 2))),
            new Flaw("copies", "a copy", unit -> takeCopiesForNew(unit, -1)),
            hearing(
                    "deadline",
                    "it applied a command after",
                    (_, command) -> command.setApplyByMs(command.getSetpointW() < 0 ? 0 : Long.MAX_VALUE)),
            saying("meter-age", "a new date", report -> report.setMeterAgeMs(0)),
            new Flaw("meter-age", "a new date", unit -> addFreshNoise(unit, 0, 0, 0, 2, 2)),
            new Flaw("meter-age", "a new date", unit -> addFreshNoise(unit, 0, 0, 0, 1, 2, 2, 1)),
            new Flaw("meter-age", "a new date", unit -> addFreshNoise(unit, 2_000, 0, 0, 0, 0, 0, 0, 1, 0, 2)),
            new Flaw("meter-age", "a new date", unit -> addFreshNoise(unit, 0, 0, 0, 0, 0, 0, 0, 1, 0, 2)),
            saying("meter-age", "from before", report -> report.setMeterAgeMs((int) report.getClockMs())),
            hearing("pace", "it states 500 and not 1500", (_, command) -> command.clearPaceMs()),
            hearing("pace", "did not bring back", (_, command) -> command.setPaceMs(1_500)),
            new Flaw("pace", "but kept", unit -> {
                int[] askedMillis = {0};
                distortCommands(unit, (_, command) -> {
                    askedMillis[0] = command.getPaceMs();
                    command.clearPaceMs();
                });
                unit.saying = report -> report.setPeriodMs(askedMillis[0] / 500 * 500);
            }),
            saying("gap", "a new setpoint within its gap", report -> report.setGapLeftMs(1)),
            hearing("keep-alive", "what is left of the lease", (_, command) -> command.clearLeaseMs()),
            hearing("keep-alive", "after its deadline", (_, command) -> command.setApplyByMs(Long.MAX_VALUE)),
            saying("reports", "its period is 2000", report -> report.setPeriodMs(2_000)),
            new Flaw(
                    "standby",
                    "no longer allowed",
                    unit -> unit.hearing = message -> {
                        if (message.hasStandby()) {
                            message.getStandbyBuilder().setAllowed(true);
                        }
                    }),
            new Flaw(
                    "standby",
                    "one holder alone",
                    unit -> unit.marking = reports -> reports.toBuilder()
                            .setSpread(Spread.SPREAD_EVERY_HOLDER)
                            .build()),
            new Flaw("trip", "at once", unit -> unit.tellsLosses = false),
            saying("trip", "at once", Report.Builder::clearWithdrawn),
            saying("records", "three records", Report.Builder::clearRecords),
            saying("counters", "open_record is not", Report.Builder::clearOpenRecord),
            saying("counters", "records_held", Report.Builder::clearRecordsHeld),
            counting("energy in joules", counters -> counters.setUpJ(counters.getUpJ() + 100)),
            counting("as it applied", counters -> counters.setStartClockMs(counters.getStartClockMs() + 500)),
            counting("a fall before", counters -> counters.setFallUpJ(1)),
            hearing("receipts", "in a command that it refused", (_, command) -> command.clearStoredEpoch()),
            new Flaw("receipts", "a receipt for another boot", ConformanceTest::takeAnyBootsReceipt),
            new Flaw("receipts", "a command for another boot", ConformanceTest::useOwnBootId),
            saying("backlog", "oldest 64", report -> {
                if (report.getRecordsCount() > 0) {
                    report.removeRecords(0);
                }
            }),
            new Flaw("revert", "kept a setpoint for longer", unit -> unit.outlivedByItsSetpoint = true),
            new Flaw("reboot", "boot id is the same", ConformanceTest::hideNewBootId),
            new Flaw("reboot", "lost a closed record", unit -> unit.keepsJournal = false),
            new Flaw(
                    "slots-version",
                    "is not the layout_version",
                    unit -> unit.batching = Reports.Builder::clearSlotsVersion),
            new Flaw("slots-version", "gave it no slot", ConformanceTest::stateNewestLayout),
            new Flaw(
                    "welcome",
                    "highest layout_version",
                    unit -> unit.hearing = message -> {
                        if (message.hasWelcome()) {
                            message.getWelcomeBuilder().clearLayoutVersion();
                        }
                    }));

    @TempDir
    Path folder;

    static List<Verdict> examine(Subject subject, List<Rule> rules) {
        try (var ports = new Ports(null)) {
            return Examination.run(new Probe(ports, ports.listen("127.0.0.1", 0), subject, 1_000), rules, _ -> {});
        } catch (InterruptedException problem) {
            throw new IllegalStateException(problem);
        } finally {
            subject.powerOff();
        }
    }

    static List<Rule> rules(String... names) {
        return Rule.ALL.stream()
                .filter(rule -> List.of(names).contains(rule.name()))
                .toList();
    }

    @TestFactory
    List<DynamicTest> theJavaAgentKeepsEachRuleAndAFlawedOneIsCaught() {
        assertThat(FLAWS)
                .extracting(Flaw::rule)
                .containsAll(Rule.ALL.stream().map(Rule::name).toList());
        List<DynamicTest> tests = new ArrayList<>();
        for (Rule rule : Rule.ALL) {
            for (DataSheet sheet : List.of(DataSheet.PLAIN, SLOW)) {
                var verdicts = start(new JavaUnit(folder.resolve("good" + tests.size())).with(sheet), rule.name());
                Result expected = rule.name().equals("gap") && !sheet.equals(SLOW) ? Result.SKIPPED : Result.KEPT;
                tests.add(dynamicTest(
                        "keeps " + rule.name() + " with " + sheet,
                        () -> assertThat(verdicts.join())
                                .extracting(Verdict::result)
                                .as("%s", verdicts.join())
                                .containsExactly(Result.KEPT, expected, Result.KEPT)));
            }
        }
        for (String ability : List.of("meter-age", "pace", "counters")) {
            var unit = new JavaUnit(folder.resolve(ability));
            unit.saying = report -> report.clearMeterAgeMs()
                    .clearLeastPeriodMs()
                    .clearOpenRecord()
                    .getRecordsBuilderList()
                    .forEach(DeliveryRecord.Builder::clearCounters);
            var verdicts = start(unit, ability);
            tests.add(dynamicTest(
                    "skips " + ability,
                    () -> assertThat(verdicts.join().get(1).result()).isEqualTo(Result.SKIPPED)));
        }
        tests.add(gives(Result.KEPT, "meter", "a battery that waits to reverse", waking(1)));
        tests.add(gives(Result.UNTESTED, "meter", "one that waits with nothing to reverse", waking(-1)));
        for (String rule : List.of("apply", "copies", "hold", "keep-alive")) {
            var unit = new JavaUnit(folder.resolve("full-" + rule));
            distortCommands(unit, charging(command -> command.setApplyByMs(0)));
            tests.add(gives(Result.UNTESTED, rule, "an agent that never charges", unit));
        }
        for (String rule : List.of("token", "deadline", "boot-id")) {
            var unit = new JavaUnit(folder.resolve("stuck-" + rule));
            int[] commands = {0};
            distortCommands(unit, (_, command) -> command.setApplyByMs(++commands[0] > 3 ? 0 : Long.MAX_VALUE));
            tests.add(gives(Result.UNTESTED, rule, "an agent that has begun to refuse everything", unit));
        }
        for (Flaw flaw : FLAWS) {
            var unit = new JavaUnit(folder.resolve("flawed" + tests.size()));
            flaw.plant.accept(unit);
            var verdicts = start(unit, flaw.rule);
            tests.add(dynamicTest(
                    "breaks " + flaw.rule + ": " + flaw.finding,
                    () -> assertThat(verdicts.join())
                            .anyMatch(verdict -> verdict.result() == Result.BROKEN
                                    && verdict.rule().equals(flaw.rule)
                                    && verdict.detail().contains(flaw.finding))));
        }
        return tests;
    }

    private static DynamicTest gives(Result result, String rule, String whom, JavaUnit unit) {
        var verdicts = start(unit, rule);
        return dynamicTest(
                rule + " is " + result + " by " + whom,
                () -> assertThat(verdicts.join().get(1).result())
                        .as("%s", verdicts.join())
                        .isEqualTo(result));
    }

    private static CompletableFuture<List<Verdict>> start(JavaUnit unit, String rule) {
        return CompletableFuture.supplyAsync(() -> examine(unit, rules(rule)), Thread.ofPlatform()::start);
    }

    private static Flaw saying(String rule, String finding, Consumer<Report.Builder> distort) {
        return new Flaw(rule, finding, unit -> unit.saying = distort);
    }

    /** Each report adds the next of these watts to its reading, and calls the reading new. */
    private static void addFreshNoise(JavaUnit unit, int spanMillis, int... noiseWatts) {
        int[] reports = {0};
        unit.saying = report -> report.setMeterAgeMs(0)
                .setMeterSpanMs(spanMillis)
                .setDeliveredW(report.getDeliveredW() + noiseWatts[reports[0]++ % noiseWatts.length]);
    }

    /** It checks the token only of setpoints in the other direction. */
    private static Flaw unfenced(int way) {
        long[] highest = {0};
        return hearing("token", "a lower token", (batch, command) -> {
            highest[0] = Math.max(highest[0], batch.getToken());
            batch.setToken(Integer.signum(command.getSetpointW()) == way ? highest[0] : batch.getToken());
        });
    }

    private static Flaw counting(String finding, Consumer<Counters.Builder> distort) {
        return saying(
                "counters",
                finding,
                report ->
                        report.getRecordsBuilderList().forEach(record -> distort.accept(record.getCountersBuilder())));
    }

    private static Flaw hearing(String rule, String finding, BiConsumer<Commands.Builder, Command.Builder> distort) {
        return new Flaw(rule, finding, unit -> distortCommands(unit, distort));
    }

    private static void distortCommands(JavaUnit unit, BiConsumer<Commands.Builder, Command.Builder> distort) {
        unit.hearing = message -> {
            if (message.hasCommands()) {
                distort.accept(
                        message.getCommandsBuilder(),
                        message.getCommandsBuilder().getCommandsBuilder(0));
            }
        };
    }

    private static void takeCopiesForNew(JavaUnit unit, int way) {
        int[] copies = {0};
        long[] epoch = {0};
        distortCommands(unit, (batch, command) -> {
            boolean copy = batch.getEpoch() == epoch[0] && Integer.signum(command.getSetpointW()) == way;
            epoch[0] = batch.getEpoch();
            batch.setRevision(copy ? ++copies[0] : 0);
        });
    }

    private static BiConsumer<Commands.Builder, Command.Builder> charging(Consumer<Command.Builder> distort) {
        return (_, command) -> {
            if (command.getSetpointW() < 0) {
                distort.accept(command);
            }
        };
    }

    private static void chargeLateUnderAnyNewStamp(JavaUnit unit) {
        var seen = new HashSet<Long>();
        distortCommands(unit, (batch, command) -> {
            if (seen.add(Stamp.of(batch.getEpoch(), batch.getRevision())) && command.getSetpointW() < 0) {
                command.setApplyByMs(Long.MAX_VALUE);
            }
        });
    }

    private static void takeAnyBootsReceipt(JavaUnit unit) {
        unit.hearing = message -> {
            if (message.hasReceipts()) {
                message.getReceiptsBuilder().getReceiptsBuilderList().forEach(Receipt.Builder::clearBootId);
            }
        };
    }

    /** Its power that way comes only 28 s after it is first asked for. */
    private JavaUnit waking(int way) {
        var unit = new JavaUnit(folder.resolve("waking" + way));
        long[] askedMillis = {Long.MAX_VALUE};
        unit.saying = report -> {
            if (Integer.signum(report.getSetpointW()) == way) {
                askedMillis[0] = Math.min(askedMillis[0], report.getClockMs());
                report.setDeliveredW(report.getClockMs() - askedMillis[0] < 28_000 ? 0 : report.getDeliveredW());
            }
        };
        return unit;
    }

    private static void stateNewestLayout(JavaUnit unit) {
        long[] version = {0};
        unit.hearing = message ->
                version[0] = Math.max(version[0], message.getWelcome().getLayoutVersion());
        unit.batching = batch -> batch.setSlotsVersion(version[0]);
    }

    private static void useOwnBootId(JavaUnit unit) {
        long[] bootId = {0};
        unit.saying = report -> bootId[0] = report.getBootId();
        distortCommands(unit, (_, command) -> command.setBootId(bootId[0]));
    }

    private static void hideNewBootId(JavaUnit unit) {
        useOwnBootId(unit);
        unit.saying = unit.saying.andThen(report -> report.setBootId(1));
    }
}
