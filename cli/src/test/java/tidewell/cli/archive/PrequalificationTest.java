package tidewell.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.common.PoolRow;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Prequalification;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;
import tidewell.settlement.Document;
import tidewell.settlement.Question;
import tidewell.settlement.prequalify.Profile;
import tidewell.settlement.prequalify.Trace;
import tidewell.settlement.prequalify.Verdict;
import tidewell.settlement.query.Scan;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFolder;

/** The shipped profiles on simulated batteries, with the real dispatcher and record. The group is the first 16 units. */
@Tag("slow")
class PrequalificationTest {
    private static final int GROUP = 16;
    private static final long FROM_SECOND = VirtualPool.START_MICROS / 1_000_000 + 30;

    @TempDir
    Path archive;

    @Test
    void aSoundFleetPassesTheGermanTest() throws IOException {
        Verdict verdict = run(Profile.read("de-afrr"), "units: 16, duration_s: 2, hardware: real").verdict;
        assertThat(verdict.faults()).isEmpty();
        assertThat(verdict.figures()).hasSize(2).allMatch(figure -> figure.startsWith("qualified power"));
    }

    @Test
    void aDipOf15PercentFailsWithItsPhaseNamed() throws IOException {
        Run run = withADipOf15Percent(this::germanWithLimitsCutTo, 1_512_000);

        assertThat(kwAt(run, 1_512_000)).isCloseTo(0.85 * run.kw, withinPercentage(3));
        assertThat(run.verdict.faults()).singleElement().asString().startsWith("phase 'up 1': 5");
    }

    @Test
    void aSoundFleetPassesPjmsTest() throws IOException {
        Verdict verdict = run(Profile.read("pjm"), "units: 16, duration_s: 2, hardware: real").verdict;
        assertThat(verdict.faults()).isEmpty();
        assertThat(verdict.figures()).singleElement().asString().startsWith("performance score: 9");
    }

    @Test
    void aDipOf15PercentFailsPjmsTestToo() throws IOException {
        Run run = withADipOf15Percent(this::pjmWithLimitsCutTo, 512_000);

        assertThat(kwAt(run, 512_000)).isCloseTo(0.85 * run.kw, withinPercentage(1));
        assertThat(run.verdict.faults()).singleElement().asString().startsWith("phase 'full power': 4");
    }

    private interface Cut {
        Run to(double pct) throws IOException;
    }

    /** The limit that takes off 15% depends on how the planner has spread the load, so a few runs find it. */
    private static Run withADipOf15Percent(Cut cut, long atMillis) throws IOException {
        double lowPct = 19;
        double highPct = 35;
        for (int tries = 1; ; tries++) {
            double pct = (lowPct + highPct) / 2;
            Run run = cut.to(pct);
            double overShare = kwAt(run, atMillis) / (0.85 * run.kw) - 1;
            if (Math.abs(overShare) < 0.01 || tries == 8) {
                return run;
            } else if (overShare > 0) {
                highPct = pct;
            } else {
                lowPct = pct;
            }
        }
    }

    private static double kwAt(Run run, long millis) {
        return run.pool.wattsByMillis().ceilingEntry(millis).getValue() / 1e3;
    }

    private Run germanWithLimitsCutTo(double pct) throws IOException {
        archive = Files.createTempDirectory(archive, "run");
        Profile whole = Profile.read("de-afrr");
        return run(
                new Profile(
                        "", null, whole.tolerances(), null, null, whole.phases().subList(0, 2)),
                "units: 16, duration_s: 2, hardware: real, events: [{at_s: 1500, do: derate, to_pct: " + pct
                        + ", for_s: 20}]");
    }

    private Run pjmWithLimitsCutTo(double pct) throws IOException {
        archive = Files.createTempDirectory(archive, "run");
        Profile whole = Profile.read("pjm");
        return run(
                new Profile(
                        "",
                        null,
                        null,
                        whole.leastScorePct(),
                        whole.tracking(),
                        whole.phases().subList(2, 3)),
                "units: 16, duration_s: 2, hardware: real, events: [{at_s: 500, do: derate, to_pct: " + pct
                        + ", for_s: 20}]");
    }

    @Test
    void thePoolDeliversAndIsPaidWithoutItsGroup() throws IOException {
        Profile whole = Profile.read("de-afrr");
        Run run = run(
                new Profile(
                        "", null, whole.tolerances(), null, null, whole.phases().subList(1, 2)),
                "units: 60, duration_s: 1000");
        assertThat(run.verdict.faults()).isEmpty();
        for (String way : new String[] {"up", "down"}) {
            assertThat(ArchiveFigures.statedSum(run.chain, "delivered_" + way + "_kwh"))
                    .isCloseTo(ArchiveFigures.statedSum(run.chain, "requested_" + way + "_kwh"), withinPercentage(3));
        }
        assertThat(read(run.chain, Document.AVAILABILITY, Question.EVERYTHING.with("to", "2027-01-15T00:15Z")))
                .contains(run.chain.open(1).names(0).getUnits(GROUP))
                .doesNotContain(run.chain.open(1).names(0).getUnits(0));
        VirtualPool.Truth paid = ArchiveFigures.stated(run.chain).delivered();
        assertThat(ArchiveFigures.statedByOwner(run.chain).values().stream()
                        .mapToDouble(owner ->
                                owner.delivered().upKwh() - owner.delivered().downKwh())
                        .sum())
                .isCloseTo(paid.upKwh() - paid.downKwh(), within(0.05));
    }

    private record Run(Verdict verdict, double kw, VirtualPool pool, Chain chain) {}

    /** At 30% of the group's nameplate. */
    private Run run(Profile profile, String keys) throws IOException {
        Scenario scenario = Recipe.parse("{pools: 1, seed: 1, " + keys + "}").generate();
        double kw = 0.3
                * scenario.fleet().stream()
                        .limit(GROUP)
                        .mapToDouble(unit -> unit.nameplate().dischargeWatts() / 1e3)
                        .sum();
        var trial =
                Prequalification.newBuilder().setGroup("new").setUnits(GROUP).setFromS(FROM_SECOND);
        IntStream.range(0, GROUP).forEach(trial::addSlots);
        trial.addPartsBuilder().setShard(Shards.NONE).setUp(1).setDown(1);
        long seconds = 0;
        for (Profile.Step step : profile.steps(kw)) {
            trial.getStepsBuilder().addFromS(seconds).addWatts(Math.round(step.kw() * 1e3));
            seconds += step.seconds();
        }
        PoolRow row = scenario.pools().getFirst();
        var pool = new VirtualPool(scenario, row, archive).lasting(seconds * 1_000 + 30_000);
        pool.run(Pools.defaults(row.name(), row.soldWatts()).toBuilder()
                .setPrequalification(trial.setUntilS(FROM_SECOND + seconds))
                .build());

        Chain chain = Chain.in(new SegmentFolder(archive.resolve(row.name())));
        String series = read(
                chain,
                Document.SERIES,
                Question.EVERYTHING
                        .with("tested", true)
                        .with("resettle", true)
                        .with("from", Instant.ofEpochSecond(FROM_SECOND))
                        .with("to", Instant.ofEpochSecond(trial.getUntilS())));
        return new Run(new Verdict(profile, kw, Trace.of(series, kw).kw()), kw, pool, chain);
    }

    private static String read(Chain chain, Document document, Question question) throws IOException {
        var text = new ByteArrayOutputStream();
        document.write(selection -> new Scan(chain, Optional.empty(), selection), question, text);
        return text.toString(UTF_8);
    }
}
