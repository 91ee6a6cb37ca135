package tidewell.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static tidewell.checker.ModelHistory.at;
import static tidewell.checker.Promise.ACCOUNTED;
import static tidewell.checker.Promise.DURABLE;
import static tidewell.checker.Promise.FENCED;
import static tidewell.checker.Promise.MAJORITY;
import static tidewell.checker.Promise.SETTLED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tidewell.scenario.Scenario;
import tidewell.scenario.Share;
import tidewell.scenario.SimulatorRun;

/** Damages a flawless history in one way at a time. Each verdict must be the same whole and in parts. */
@Tag("slow")
class CheckerTest {
    @TempDir
    Path folder;

    static Stream<Arguments> breaches() {
        return Stream.of(
                damage(DURABLE, "was accepted, but is not in", h -> h.remove("epochs", 3)),
                damage(
                        DURABLE,
                        "was refused, but is in",
                        h -> h.row("operator", 3).set("answer", "refused")),
                damage(
                        DURABLE,
                        "was never sent",
                        h -> h.copy("epochs", 15).set("epoch", 16).set("seq", 16)),
                damage(DURABLE, "exported as", h -> h.row("operator", 3).set("epoch", 33)),
                damage(DURABLE, "another value", h -> h.row("epochs", 3).set("target_kw", 631)),
                damage(DURABLE, "repeats a revision", h -> h.copy("epochs", 3)),
                damage(DURABLE, "after epoch 33", h -> {
                    h.row("operator", 3).set("epoch", 33);
                    h.row("epochs", 3).set("epoch", 33);
                }),
                damage(DURABLE, "exported as", h -> h.copy("epochs", 15).set("epoch", 16)),
                damage(
                        DURABLE,
                        "carried on without an earlier epoch",
                        h -> h.row("epochs", 3).set("carried_on", true)),
                damage(DURABLE, "another value", h -> carryOnTheLast(h).set("target_kw", 751)),
                damage(
                        DURABLE,
                        "after epoch 16",
                        h -> carryOnTheLast(h)
                                .set("seq", 14)
                                .set("target_kw", 740)
                                .set("allocated_kw", 740)),
                damage(
                        DURABLE,
                        "was proposed after epoch 16",
                        h -> carryOnTheLast(h).set("proposed_us", at(27))),
                damage(FENCED, "applied twice", h -> h.copy("commands", 3)),
                damage(
                        FENCED,
                        "after a later command",
                        h -> h.row("commands", 3).set("handled_us", at(7))),
                // Only a unit of the other simulator has heard token 2 by then.
                damage(FENCED, "fenced-out token", h -> {
                    h.add("commands", "u299", "p1", 2, 9, 0, 2300, at(15), at(15.1), "late", 0);
                    h.row("commands", 8).set("handled_us", at(15.2));
                }),
                damage(
                        ACCOUNTED,
                        "accounts for 730 of 630",
                        h -> h.row("epochs", 3).set("held_kw", 100)),
                damage(
                        ACCOUNTED,
                        "no notice in time",
                        h -> h.row("epochs", 3).set("allocated_kw", 530).set("short_kw", 100)),
                damage(ACCOUNTED, "no notice in time", h -> {
                    h.row("epochs", 3).set("allocated_kw", 530).set("short_kw", 100);
                    h.add("notices", "p1", 3, "short", 100, at(8.001));
                }),
                damage(ACCOUNTED, "target at 12 s was a silent miss", h -> h.setPower("delivered_kw", 12, 16, 640)),
                damage(ACCOUNTED, "outside the corridor for 6.2 s from 13.9 s", CheckerTest::loseHeldTarget),
                damage(ACCOUNTED, "outside the corridor", h -> {
                    loseHeldTarget(h);
                    h.add("notices", "p1", 5, "short", 100, at(9.8));
                    h.add("notices", "p1", 5, "short", 100, at(18));
                    h.add("notices", "p1", 4, "short", 100, at(15));
                }),
                damage(FENCED, "fenced-out shard_token", h -> {
                    h.shard();
                    h.row("commands", 15).set("handled_us", at(28.2));
                    h.add("commands", "u298", "p1", 2, 15, 0, 2500, at(28), at(28.1), "late", 0, 0, 6);
                }),
                damage(MAJORITY, "p1/0 epoch 12 revision 0 was proposed and sent while node 2", h -> {
                    h.shard();
                    h.shardRow(12).set("node", 2);
                }),
                damage(MAJORITY, "p1 epoch 12 revision 0 was proposed and sent while node 2", h -> {
                    h.shard();
                    h.row("epochs", 12).set("node", 2);
                }),
                damage(MAJORITY, "its pool has no such epoch", h -> {
                    h.shard();
                    h.remove("epochs", 3);
                    h.row("operator", 3).set("answer", "unknown");
                }),
                damage(MAJORITY, "cut off from its pool for 3 s", h -> {
                    strandShard(h);
                    h.shardRow(13).set("node", 2);
                }),
                damage(MAJORITY, "after the shard's majority had lost its pool's", CheckerTest::strandShard),
                damage(SETTLED, "epoch 3", h -> h.remove("settlement", 3)),
                damage(SETTLED, "settled twice", h -> h.copy("settlement", 3)),
                damage(SETTLED, "epoch 3", h -> h.row("settlement", 3).set("setpoint_w", 2101)),
                damage(SETTLED, "epoch 3", h -> h.row("settlement", 3).set("delivered_w", 2100)),
                damage(SETTLED, "epoch 3", h -> h.row("settlement", 3).set("in_force_ms", 1999)),
                damage(
                        SETTLED,
                        "epoch 3",
                        h -> h.row("settlement", 3).set("delivered_w", "").set("in_force_ms", "")),
                damage(SETTLED, "epoch 3", h -> h.remove("reports", 3)),
                damage(SETTLED, "no unit recorded", h -> {
                    h.rows("interrupted").add(h.row("reports", 3).set("in_force_ms", 1_500));
                    h.remove("reports", 3);
                }),
                damage(
                        SETTLED,
                        "epoch 3",
                        h -> h.copy("commands", 3).set("outcome", "late").set("setpoint_w", 1)),
                damage(SETTLED, "u0 epoch 3 revision 0: command is not in", h -> {
                    h.row("commands", 3).set("outcome", "lost");
                    h.remove("reports", 3);
                    h.remove("settlement", 3);
                }),
                damage(MAJORITY, "node 2 accepted", h -> h.row("operator", 12).set("node", 2)),
                damage(
                        MAJORITY,
                        "while node 2 was cut off",
                        h -> h.row("epochs", 12).set("node", 2)),
                damage(MAJORITY, "every node had lost the majority", h -> {
                    h.add("events", "kill", 0, "", at(22.5), at(24.5), "");
                    h.row("operator", 13).set("answer", "unknown");
                }),
                damage(MAJORITY, "is not in epochs.csv", h -> {
                    h.remove("epochs", 12);
                    h.row("operator", 12).set("answer", "unknown");
                }));
    }

    @ParameterizedTest(name = "{0}: {1}")
    @MethodSource
    void breaches(Promise promise, String example, Consumer<ModelHistory> damage) throws IOException {
        List<Result> results = wholeAndInParts(damage);
        assertThat(results.getLast().promises()).isEqualTo(results.getFirst().promises());
        for (Result result : results) {
            assertThat(Stream.of(Promise.values())
                            .filter(each -> !result.verdict(each).ok()))
                    .containsExactly(promise);
            assertThat(result.verdict(promise).examples()).anyMatch(text -> text.contains(example));
            assertThat(result.ok()).isFalse();
        }
    }

    static Stream<Arguments> doubts() {
        return Stream.of(
                damage("files", "name a unit or pool", h -> h.copy("reports", 3).set("unit", "stranger")),
                damage("files", "column epoch", h -> h.copy("commands", 3).set("epoch", "three")),
                damage("targets", "with that value", h -> h.row("operator", 3).set("target_kw", 1)),
                damage(
                        "targets",
                        "first sent 1500 ms",
                        h -> h.row("operator", 3).set("sent_us", at(5.5))),
                damage("targets", "one seq", h -> h.row("operator", 3).set("seq", 2)),
                damage(
                        "targets",
                        "that the scenario does not",
                        h -> h.copy("operator", 3).set("due_us", at(5))),
                damage(
                        "events",
                        "partition at 21 s",
                        h -> h.rows("events").getFirst().set("end_us", at(22))),
                damage("events", "trip at 5 s", h -> h.events.add("{at_s: 5, do: trip, for_s: 2}")),
                damage(
                        "offers",
                        "only 0 of 2",
                        h -> h.rows("operator").removeIf(row -> row.get("node").equals("2"))),
                damage("replay", "no old command", CheckerTest::addReplay),
                damage("clocks", "simulator 1 is not in", h -> h.add("clocks", "", 0, at(0), 0, 100)),
                damage("clocks", "node 2 is not in", h -> h.add("clocks", 0, "", at(0), 0, 100)),
                damage("nodes", "CPU time", h -> h.rows("nodes").getFirst().set("cpu_s", 0)),
                damage("nodes", "3 replicas", h -> h.rows("nodes").getFirst().set("pools", "")),
                damage(
                        "revisions",
                        "not in epochs.csv",
                        h -> h.copy("commands", 3).set("revision", 1)),
                damage(
                        "power",
                        "lacks 3 samples",
                        h -> h.rows("power").subList(100, 105).clear()),
                damage(
                        "units",
                        "only 1 of 300",
                        h -> h.rows("commands").removeIf(row -> !row.get("unit").equals("u0"))),
                damage("rate", "such as u0", h -> {
                    for (int revision = 1; revision <= 20; revision++) {
                        h.copy("commands", 3).set("revision", revision);
                    }
                }),
                damage("latency", "before arriving", h -> h.row("commands", 3).set("handled_us", at(4))),
                damage(
                        "latency",
                        "much sooner",
                        h -> h.rows("commands").forEach(row -> row.set("handled_us", row.get("arrived_us")))),
                damage(
                        "reports",
                        "no applied command",
                        h -> h.row("commands", 3).set("outcome", "lost")),
                damage("reports", "repeated", h -> h.copy("reports", 3)),
                damage("reports", "nameplate", h -> h.row("reports", 3).set("delivered_w", 11_001)),
                damage("reports", "over 10 s", h -> h.row("reports", 3).set("in_force_ms", 10_201)),
                damage(
                        "energy",
                        "differ from power",
                        h -> h.rows("reports").forEach(row -> row.set("in_force_ms", 1700))),
                damage("gap", "4200 setpoints were changed within", h -> h.hardware.put("command_gap_ms", 2_100)),
                damage("energy", "differ from power", h -> h.hardware.put("sim_meter_gain", 1.15)),
                damage("lag", "target at 6 s was accepted in less than", h -> addLag(h, 0, 1)),
                damage("shards", "u0 epoch 3 revision 1", h -> {
                    h.shard();
                    h.copy("commands", 3).set("revision", 1).set("shard", 1);
                }),
                damage("nodes", "p1/1 does not have 3", h -> {
                    h.shard();
                    h.rows("nodes").getFirst().set("pools", "p1 p1/0");
                }),
                damage("revisions", "twice", h -> {
                    h.shard();
                    h.rows("epochs").add(h.shardRow(3));
                }),
                damage("revisions", "who proposed it", h -> {
                    h.shard();
                    h.shardRow(3).set("node", "");
                }),
                damage("ramp", "at 15.0 s", h -> h.setPower("delivered_kw", 15, 40, 1500)));
    }

    @ParameterizedTest(name = "{0}: {1}")
    @MethodSource
    void doubts(String check, String detail, Consumer<ModelHistory> damage) throws IOException {
        for (Result result : wholeAndInParts(damage)) {
            assertThat(result.sanity()).anyMatch(doubt -> doubt.startsWith(check + ": ") && doubt.contains(detail));
            assertThat(result.ok()).isFalse();
        }
    }

    @Test
    void whatThePromisesAllowIsNoBreach() throws IOException {
        List<Result> results = wholeAndInParts(h -> {
            h.add("settlement", "p1", 3, 1, 1, "u0", 5, "", "");
            h.row("commands", 4).set("outcome", "lost");
            h.remove("reports", 4);
            h.row("settlement", 4).set("delivered_w", "").set("in_force_ms", "");
            h.row("reports", 5).set("in_force_ms", 2000.4);
            h.rows("interrupted").add(h.row("reports", 6));
            h.remove("reports", 6);
            h.add("commands", "u1", "p1", 2, 9, 0, 2300, at(16.01), at(1), "lost", 1);
            addReplay(h);
            h.copy("commands", 2)
                    .set("outcome", "stale")
                    .set("arrived_us", at(12))
                    .set("handled_us", at(12.1));
            h.row("epochs", 7).set("allocated_kw", 570).set("held_kw", 100);
            h.add("notices", "p1", 7, "unconfirmed", 100, at(16));
        });
        assertThat(results)
                .allSatisfy(result -> assertThat(result.ok()).as(result.text()).isTrue());
    }

    static Stream<Arguments> allowed() {
        return Stream.of(
                damage("shards", "each with tokens of its own", h -> {
                    h.shard();
                    h.rows("commands").stream()
                            .filter(row -> row.get("shard").equals("1"))
                            .forEach(row -> row.set("shard_token", 9));
                }),
                damage("shards", "a unit moves to a new one", h -> {
                    h.shard();
                    h.row("commands", 15).set("shard", 2);
                    h.copy("epochs", 15).set("shard", 2);
                }),
                damage("a target", "carried on under a further epoch", CheckerTest::carryOnTheLast),
                damage("a target", "warned of under that epoch", h -> {
                    h.row("epochs", 15).set("allocated_kw", 650).set("short_kw", 100);
                    carryOnTheLast(h);
                    h.add("notices", "p1", 16, "short", 100, at(30));
                }),
                damage("lag", "beside a quick majority", h -> addLag(h, 2)),
                damage("gap", "kept", h -> h.hardware.put("command_gap_ms", 2_000)),
                damage("gain", "in every record", h -> {
                    h.hardware.put("sim_meter_gain", 1.15);
                    Stream.concat(h.rows("reports").stream(), h.rows("settlement").stream())
                            .forEach(row -> row.set("delivered_w", Math.round(1.15 * row.number("delivered_w"))));
                }));
    }

    @ParameterizedTest(name = "{0}: {1}")
    @MethodSource
    void allowed(String subject, String how, Consumer<ModelHistory> change) throws IOException {
        assertThat(wholeAndInParts(change))
                .allSatisfy(result -> assertThat(result.ok()).as(result.text()).isTrue());
    }

    private static ModelHistory.Row carryOnTheLast(ModelHistory history) {
        return history.copy("epochs", 15)
                .set("epoch", 16)
                .set("carried_on", true)
                .set("proposed_us", at(29));
    }

    @Test
    void anAlarmAmongDeliveredTargetsIsFalseWhateverEpochItNames() throws IOException {
        ModelHistory history = new ModelHistory(folder);
        history.add("notices", "p1", 1, "unconfirmed", 100, at(12.5));
        history.add("notices", "p1", 1, "short", 100, at(13));
        history.add("notices", "p1", 9, "restored", 0, at(17));
        history.add("notices", "p1", 10, "unconfirmed", 100, at(21), 1);

        assertThat(history.check().falseAlarmShare()).isEqualTo(0.1);
    }

    @Test
    void aMissIsUnalarmedIfItsOnlyNoticeAwaitsMeters() throws IOException {
        ModelHistory history = new ModelHistory(folder);
        loseHeldTarget(history);
        history.add("notices", "p1", 5, "unconfirmed", 100, at(15), 1);
        Result marked = history.check();
        history.add("notices", "p1", 5, "unconfirmed", 100, at(16));
        Result alarmed = history.check();

        assertThat(marked.unalarmedMisses()).isPositive().isEqualTo(marked.plainMisses());
        assertThat(alarmed.unalarmedMisses()).isZero();
    }

    @Test
    void aLapseThatIsToldInTimeIsNoBreach() throws IOException {
        ModelHistory history = new ModelHistory(folder);
        loseHeldTarget(history);
        history.add("notices", "p1", 5, "short", 100, at(17.9));
        Result result = history.check();

        assertThat(result.verdict(ACCOUNTED).ok()).isTrue();
        assertThat(result.timeOutsideShare()).isCloseTo(6.161 / 20, within(1e-4));
    }

    @Test
    void strayPowerIsMeasuredOnlyOnceThePoolHasComeToRest() throws IOException {
        ModelHistory history = new ModelHistory(folder);
        for (int simulator = 0; simulator < 2; simulator++) {
            history.add("power", at(32.1), "p1", 380, 750, 750, simulator);
            history.add("power", at(32.2), "p1", -60, 750, 750, simulator);
        }
        assertThat(history.check().strayPower()).isNull();
        history.add("power", at(32.3), "p1", 0, 750, 750, 0);
        history.add("power", at(32.3), "p1", 0, 750, 750, 1);
        assertThat(history.check().strayPower()).isEqualTo(0.12);
    }

    @Test
    void aTargetThatNeededNoMoveIsTimedToItsAnswer() throws IOException {
        ModelHistory history = new ModelHistory(folder);
        for (String table : List.of("commands", "reports", "settlement")) {
            history.rows(table).stream()
                    .filter(row -> row.get("epoch").equals("7"))
                    .forEach(row -> row.set("revision", 1).set("arrived_us", at(12.5)));
        }
        assertThat(history.check().dispatchP99Ms()).isEqualTo(12.99);
        history.add("settlement", "p1", 7, 0, 1, "u0", 5, "", "");
        assertThat(history.check().dispatchP99Ms())
                .as("its first commands were lost")
                .isEqualTo(500);
        history.rows("settlement").removeLast();
        history.setPower("delivered_kw", 12, 12, 640);
        assertThat(history.check().dispatchP99Ms()).as("it was not yet met").isEqualTo(500);
    }

    @Test
    void theReportOpensWithEachMissItsSizeAndItsFault() throws IOException {
        ModelHistory history = new ModelHistory(folder);
        history.setPower("delivered_kw", 22.5, 23, 600);
        history.setPower("delivered_kw", 12, 16, 640);
        history.check();

        assertThat(Files.readString(folder.resolve(Checker.REPORT)))
                .containsSubsequence(
                        "4 of 10 targets were missed",
                        "<td>-30.0 kW (4.5%)</td><td>not reached by 16.0 s, with no notice in time</td><td>no fault</td>",
                        "<td>-79.0 kW (11.0%)</td><td>reached, but power left the corridor at 22.4 s</td><td>partition at 21.0 s (node 2)",
                        "Delivery rate",
                        ">partition</text>");
    }

    @Test
    void theSimulatorsCostsAreAddedUpAndADrillThatEndsColdHasNoWarmFigures() throws IOException {
        Result result = wholeAndInParts(_ -> {}).getLast();

        assertThat(result.simulatorNanosPerUnitSecond()).isCloseTo(20_000, within(1e-6));
        assertThat(result.unitsPerCoreWarm()).isNull();
        assertThat(result.dispatchP99MsWarm()).isNull();
    }

    @Test
    void aFlawlessHistoryIsScored() throws IOException {
        Result result = new ModelHistory(folder).check();

        assertThat(result.ok()).as(result.text()).isTrue();
        assertThat(result.targets()).hasSize(10);
        assertThat(result.deliveryRate()).isEqualTo(1);
        assertThat(result.dispatchP99Ms()).isEqualTo(12.99);
        assertThat(result.unitsPerCore()).isCloseTo(300 * 28 / 0.3, within(1e-6));
        assertThat(Files.readString(folder.resolve(Checker.RESULT)))
                .contains("\"dispatch_p99_ms\" : 12.99", "\"time_to_cover_s\" : 0.0");
        assertThat(Files.readString(folder.resolve(Checker.REPORT)))
                .contains("&lt;b&gt;model", "All five promises kept")
                .doesNotContain("<b>", "http:", "https:", "{{");
    }

    @Test
    void missesAndNoticesAreCounted() throws IOException {
        ModelHistory history = new ModelHistory(folder);
        history.setPower("delivered_kw", 12, 16, 640);
        history.setPower("up_kw", 12, 16, 640);
        history.add("notices", "p1", 7, "unconfirmed", 30, at(15));
        history.add("notices", "p1", 14, "short", 30, at(27));
        history.row("operator", 15).set("answer", "unknown");
        Result result = history.check();

        assertThat(result.targets())
                .filteredOn(target -> !target.delivered())
                .extracting(Result.ScoredTarget::atSeconds)
                .containsExactly(12.0, 14.0, 16.0, 28.0);
        assertThat(result.impossibleTargets()).isEqualTo(1);
        assertThat(result.impossibleWithoutShortNotice()).isEqualTo(1);
        assertThat(result.silentMisses()).isZero();
        assertThat(result.shortNotices()).isEqualTo(1);
        assertThat(result.noticeShare()).isEqualTo(1.0 / 6);
        assertThat(result.commandsPerUnitSecond()).isEqualTo(15.0 / 28);
        assertThat(result.deliveryRateInFaults()).isEqualTo(0.75);
        assertThat(result.nodeFaults()).containsExactly(new Result.FaultCost("partition", 21, 1, 0, 1, 1));
        assertThat(result.dispatchP99Ms()).isInfinite();
        assertThat(result.dispatchP99MsByPool()).containsValue(Double.POSITIVE_INFINITY);
        assertThat(result.targets()).allMatch(target -> target.accepted() == Double.isFinite(target.dispatchMs()));
    }

    @Test
    void littleMemoryChangesNothing() throws IOException {
        ModelHistory history = new ModelHistory(folder);
        history.rows("settlement").removeIf(row -> row.get("epoch").equals("3"));
        history.copy("reports", 3).set("unit", "stranger");
        Result inOnePass = history.check();

        assertThat(inOnePass.verdict(SETTLED).violations()).isEqualTo(2L * ModelHistory.UNITS);
        assertThat(history.check(1)).isEqualTo(inOnePass);
    }

    @Test
    void partsGiveTheScoresOfTheWhole() throws IOException {
        List<Result> results = wholeAndInParts(h -> {
            h.setPower("delivered_kw", 12, 13, 800);
            h.remove("commands", 3);
        });
        assertThat(results.getLast()).isEqualTo(results.getFirst());
    }

    @Test
    void aMissingPartFailsTheDrill() throws IOException {
        new ModelHistory(folder).checkInParts();
        Files.delete(folder.resolve("parts/1.json.gz"));

        assertThat(merge().sanity()).contains("parts: simulator 1/2 is missing");
    }

    @Test
    void aPartThatIsThereTwiceOrFromAnotherRunIsRefused() throws IOException {
        new ModelHistory(folder).checkInParts();
        Path copy = Files.copy(folder.resolve("parts/1.json.gz"), folder.resolve("parts/copy.json.gz"));
        assertThatThrownBy(this::merge).hasMessageContaining("part 1/2 overlaps");

        new SimulatorRun(new Share(1, 2), at(1), List.of("p1"), 0, 0, Double.NaN).write(folder.resolve("1"));
        Checker.summarise(Scenario.load(folder.resolve("scenario.yaml")), folder.resolve("1"), copy);
        assertThatThrownBy(this::merge).hasMessageContaining("time 0 was not " + ModelHistory.ZERO);
    }

    @Test
    void aPartDoesNotGrowWithCommandsThatNoUnitSaw() throws IOException {
        ModelHistory history = new ModelHistory(folder);
        history.checkInParts();
        long bytes = Files.size(folder.resolve("parts/1.json.gz"));
        for (int row = 0; row < 3_000; row++) {
            history.add("settlement", "p1", 3, 1 + row / 300, 1, "u" + row % 300, row, "", "");
        }

        assertThat(history.checkInParts().ok()).isTrue();
        assertThat(folder.resolve("parts/1.json.gz")).hasSize(bytes);
    }

    @Test
    void measuredOffsetsAreTakenOutOfLatencyAndTheFence() throws IOException {
        Consumer<ModelHistory> skew = h -> {
            h.skewSimulator(0, -2_100_000);
            h.skewSimulator(1, 40_000);
        };
        assertThat(wholeAndInParts(skew))
                .noneMatch(result -> result.verdict(FENCED).ok());

        List<Result> corrected = wholeAndInParts(skew.andThen(h -> {
            h.add("clocks", "", 0, at(-5), -2_100_000, 300);
            h.add("clocks", "", 1, at(-5), 40_000, 200);
            h.add("clocks", "", 1, at(15), 900_000, 950_000);
        }));
        assertThat(corrected).allSatisfy(result -> {
            assertThat(result.verdict(FENCED).ok()).isTrue();
            assertThat(result.dispatchP99Ms()).isEqualTo(12.99);
            assertThat(result.simulatorClocks()).isEqualTo(new Result.Offsets(-2_100, 40, 0.3));
        });
    }

    /** Node 2 proposes epoch 12 while it is cut off. Its clock hides that, having been set back five minutes. */
    @Test
    void aSteppedClockDoesNotHideABreachOfPromise5() throws IOException {
        Consumer<ModelHistory> hidden = h -> h.row("epochs", 12).set("node", 2).set("proposed_us", at(22.001 - 300));
        assertThat(wholeAndInParts(hidden)).allMatch(Result::ok);

        assertThat(wholeAndInParts(hidden.andThen(h -> {
                    h.add("clocks", 2, "", at(1), 0, 500);
                    h.add("clocks", 2, "", at(19), -300_000_000, 900);
                })))
                .noneMatch(result -> result.verdict(MAJORITY).ok());
    }

    @Test
    void aSimulatorThatFellBehindOrNeverDrainedIsInTheResult() throws IOException {
        assertThat(new ModelHistory(folder).check().text()).doesNotContain("Note");
        for (Result result : wholeAndInParts(h -> {
            h.lagMillis = 900;
            h.recordsWithoutReceipt = 7;
        })) {
            assertThat(result.simulators()).isEqualTo(new Result.Simulators(2, 900, 14));
            assertThat(result.text()).contains("fell 900 ms behind", "still held 14 delivery records");
        }
        assertThat(Files.readString(folder.resolve(Checker.REPORT))).contains("fell 900 ms behind");
    }

    @Test
    void anEmptyFolderPassesNothing() throws IOException {
        new ModelHistory(folder).check();
        Result result = Checker.check(
                Scenario.load(folder.resolve("scenario.yaml")), Files.createDirectory(folder.resolve("empty")));

        assertThat(result.deliveryRate()).isZero();
        assertThat(result.sanity()).anyMatch(doubt -> doubt.startsWith("files: "));
    }

    private Result merge() {
        return Checker.merge(Scenario.load(folder.resolve("scenario.yaml")), folder);
    }

    private static void loseHeldTarget(ModelHistory history) {
        history.holdFifthTarget();
        history.setPower("delivered_kw", 14, 20, 550);
    }

    /** Shard 0 has only node 2, which is cut off from the pool's majority from 19 s on. */
    private static void strandShard(ModelHistory history) {
        history.shard();
        history.rows("nodes").subList(0, 2).forEach(row -> row.set("pools", "p1 p1/1"));
        history.rows("events").getFirst().set("start_us", at(19));
    }

    private static void addLag(ModelHistory history, int... nodes) {
        history.events.add("{at_s: 5, do: lag, node: " + Arrays.toString(nodes) + ", delay_ms: 100, for_s: 2}");
        Arrays.stream(nodes).forEach(node -> history.add("events", "lag", node, "", at(5), at(7), ""));
    }

    private static void addReplay(ModelHistory history) {
        history.events.add("{at_s: 12, do: replay, age_s: 10}");
        history.add("events", "replay", "", "", at(12), at(12), "");
    }

    private static Arguments damage(Object expected, String words, Consumer<ModelHistory> damage) {
        return arguments(expected, words, damage);
    }

    private List<Result> wholeAndInParts(Consumer<ModelHistory> damage) throws IOException {
        ModelHistory history = new ModelHistory(folder);
        damage.accept(history);
        return List.of(history.check(), history.checkInParts());
    }

    /** Each setpoint is in force for 1.7 s of 2. The rest of the power is its battery's fall, which is counted and paid. */
    @Test
    void energyThatFlowsAsABatteryFallsIsNoDoubtAboutTheRecords() throws IOException {
        var history = new ModelHistory(folder);
        for (String table : List.of("reports", "settlement")) {
            history.rows(table)
                    .forEach(row -> row.set("in_force_ms", 1_700)
                            .set("fall_up_j", Math.round(0.3 * row.number("delivered_w"))));
        }

        assertThat(history.check().sanity()).noneMatch(doubt -> doubt.startsWith("energy: "));
    }

    /** Power is short from the trip on. The partition that comes 10 s later changes nothing. */
    @Test
    void aMissNamesTheFaultThatItBeganWithAndNotOnlyTheLatest() throws IOException {
        var history = new ModelHistory(folder);
        history.events.add("{at_s: 11, do: trip, for_s: 19}");
        history.add("events", "trip", "", "", at(11), at(30), "");
        history.setPower("delivered_kw", 11, 30, 500);
        history.check();

        assertThat(Files.readString(folder.resolve(Checker.REPORT)).split("<tr>", -1))
                .filteredOn(row -> row.contains("<td>not reached by 26.0 s"))
                .singleElement()
                .asString()
                .contains("trip at 11.0 s");
    }
}
