package tidewell.scenario;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tidewell.common.PoolRow;

@Tag("slow")
class RecipeTest {
    @TempDir
    Path folder;

    @Test
    void theDefaultFleetIsUnkind() {
        Scenario scenario = Recipe.named("maker-outage").generate();
        List<SimUnit> fleet = scenario.fleet();

        assertThat(fleet).hasSize(60_000);
        assertThat(scenario.pools().stream().mapToLong(PoolRow::soldWatts).sum())
                .isEqualTo(240_000_000);
        assertThat(fleet.stream()
                                .mapToDouble(unit -> unit.nameplate().dischargeWatts())
                                .sum()
                        / 240e6)
                .isCloseTo(2.4, within(0.05));
        assertThat((double) poolSizes(scenario).getMax()
                        / (double) poolSizes(scenario).getMin())
                .isCloseTo(10, within(0.1));
        assertThat(fleet.stream().filter(unit -> unit.deadMillis() >= 600).count())
                .isBetween(11_500L, 12_500L);
        assertThat(hit(scenario, 0)).hasSize(9_000);
    }

    @Test
    void everyShippedRecipeIsListedAndReadsBackAsItWasMade() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("../../scenarios"))) {
            assertThat(files.map(file -> String.valueOf(file.getFileName()).replace(".yaml", "")))
                    .containsExactlyInAnyOrderElementsOf(Recipe.SHIPPED);
        }
        for (String name : Recipe.SHIPPED) {
            Recipe recipe = Recipe.named(name).with("units", 600);
            assertThat(Scenario.load(recipe.writeTo(folder))).isEqualTo(recipe.generate());
        }
    }

    @Test
    void shippedFaultsStrikeNearFullActivation() {
        for (String name : Recipe.SHIPPED) {
            Scenario scenario = Recipe.named(name).with("units", 600).generate();
            double soldKw = scenario.pools().getFirst().soldWatts() / 1000.0;
            for (Event event : scenario.events()) {
                assertThat(scenario.targets())
                        .filteredOn(target ->
                                target.pool().equals("p01") && Math.abs(target.atSeconds() - event.atSeconds()) <= 2)
                        .isNotEmpty()
                        .allMatch(target -> Math.abs(target.kw()) >= 0.9 * soldKw);
            }
        }
    }

    @Test
    void areasChangeNoUnitAndLimitsFollowTheirNameplates() {
        Recipe plain = Recipe.parse("{units: 600}");
        Scenario limited = plain.with("areas", 10)
                .with("limits", "[{share: 0.2, level: 0.5, until_s: 30}]")
                .generate();

        assertThat(limited.fleet())
                .map(unit -> unit.with(unit.nameplate().in(""), Map.of()))
                .isEqualTo(plain.generate().fleet());
        assertThat(limited.limits()).map(GridLimit::area).containsExactly("a1", "a2");
        assertThat(limited.limits().getFirst().upKw() * 2_000)
                .isEqualTo(limited.fleet().stream()
                        .map(SimUnit::nameplate)
                        .filter(unit -> unit.area().equals("a1"))
                        .mapToDouble(unit -> unit.dischargeWatts())
                        .sum());
    }

    @Test
    void theSeedDecidesEverything() {
        Recipe recipe = Recipe.parse("{units: 100, shape: sharp}");
        Scenario other = recipe.with("seed", 2).generate();

        assertThat(recipe.generate())
                .isEqualTo(Recipe.parse("{shape: sharp, units: 100}").generate());
        assertThat(recipe.generate().fleet()).isNotEqualTo(other.fleet());
        assertThat(recipe.generate().targets()).isNotEqualTo(other.targets());
    }

    @Test
    void theLargestPoolCanBeSet() {
        LongSummaryStatistics sizes = poolSizes(
                Recipe.parse("{units: 20000, pools: 200, largest_pool: 2500}").generate());

        assertThat(sizes.getMax()).isEqualTo(2_500);
        assertThat(sizes.getMin()).isGreaterThan(10);
        assertThatThrownBy(Recipe.parse("{units: 100, pools: 2, largest_pool: 10}")::generate)
                .hasMessageContaining("from 50 to 99");
    }

    @Test
    void equalSelectionsHitTheSameShareUnlessDrawnAgain() {
        Scenario scenario = Recipe.parse("""
                units: 5000
                events:
                - {at_s: 1, do: freeze, units: {share: 0.3}}
                - {at_s: 2, do: drain, units: {share: 0.3}, to_pct: 1}
                - {at_s: 3, do: trip, units: {share: 0.3, draw: 1}}
                """).generate();

        assertThat(hit(scenario, 0)).hasSizeBetween(1_400, 1_600).isEqualTo(hit(scenario, 1));
        assertThat(hit(scenario, 2).stream().filter(hit(scenario, 0)::contains).count())
                .isBetween(350L, 550L);
    }

    @Test
    void aRecordedSignalIsHeldScaledAndStaggered() throws IOException {
        Files.writeString(folder.resolve("s.csv"), "t_s,signal\n100,0.5\n103,-1\n106,0\n");
        Path file = Files.writeString(
                folder.resolve("r.yaml"), "{units: 1000, pools: 2, signal: s.csv, duration_s: 6, signal_stagger_s: 2}");
        Scenario scenario = Recipe.named(file.toString()).generate();

        assertThat(IntStream.range(0, 6)
                        .mapToObj(i -> scenario.targets().get(i).kw()
                                * 1000
                                / scenario.pools().get(i % 2).soldWatts()))
                .containsExactly(0.5, 0.5, 0.5, -1.0, -1.0, 0.0);
        assertThatThrownBy(Recipe.named(file.toString()).with("duration_s", 60)::generate)
                .hasMessageContaining("it holds 6 s");
        assertThatThrownBy(() -> Scenario.load(file)).hasMessageContaining("tidewell generate");
    }

    @Test
    void theCommandAppliesItsOptionsAndOverwritesNothingUnasked() {
        String[] arguments = {
            "calm", "--units", "40", "--name", "it's: mine", "--maker-shares", "[1,1]", "--out", folder.toString()
        };
        assertThat(new CommandLine(new GenerateCommand()).execute(arguments)).isZero();

        Scenario scenario = Scenario.load(folder.resolve("scenario.yaml"));
        assertThat(scenario.name()).isEqualTo("it's: mine");
        assertThat(scenario.fleet())
                .filteredOn(unit -> unit.nameplate().maker().equals("m2"))
                .hasSize(20);
        assertThatThrownBy(CommandLine.populateCommand(new GenerateCommand(), arguments)::run)
                .hasMessageContaining("--force");
    }

    /** Commits can be compared only on the same files. These are 0.3.0's. */
    @Test
    void aRecipeWithNoNewKeyGivesTheFilesThatItAlwaysDid() throws IOException, NoSuchAlgorithmException {
        Recipe.named("three-failures").with("units", 600).writeTo(folder);
        var digest = MessageDigest.getInstance("SHA-256");
        for (String file : List.of("fleet.csv", "pools.csv", "scenario.yaml", "targets.csv")) {
            digest.update(Files.readAllBytes(folder.resolve(file)));
        }
        assertThat(HexFormat.of().formatHex(digest.digest()))
                .isEqualTo("8841e8b3fa5b8426ecde72845ea80bb9faec2a8035a72af788b2fdaa2c4e9331");
    }

    @Test
    void theRealFleetHasTheFieldsLimitsAndReadsBackAsItWasMade() {
        Recipe recipe = Recipe.parse("{units: 20000, hardware: real}");
        List<SimUnit> fleet = recipe.generate().fleet();
        assertThat(Scenario.load(recipe.writeTo(folder)).fleet()).isEqualTo(fleet);
        assertThat(share(fleet, unit -> unit.hardware().reportMillis() >= 2_000))
                .isCloseTo(0.5, within(0.02));
        assertThat(share(fleet, unit -> unit.nameplate().commandGapMillis() >= 5_000))
                .isCloseTo(0.2, within(0.02));
        assertThat(share(fleet, unit -> unit.hardware().meterMillis() == 0)).isCloseTo(0.07, within(0.01));
        assertThat(share(fleet, unit -> unit.hardware().wakeMillis() > 0 && unit.houseKw() == 0))
                .isGreaterThan(0.05);
        assertThat(fleet)
                .filteredOn(unit -> unit.nameplate().dischargeWatts() <= 10_000)
                .allSatisfy(home -> {
                    double toldMillis = home.nameplate().meterLagMillis();
                    assertThat(home.hardware().meterLagMillis())
                            .isPositive()
                            .isCloseTo(toldMillis, within(toldMillis / 4));
                    assertThat(home.hardware().meterMillis()).isBetween(1_000.0, 3_000.0);
                    assertThat(home.hardware().cycleMillis()).isEqualTo(1_000);
                    assertThat(home.deadMillis()).isBetween(600.0, 1_600.0);
                    assertThat(home.deadMillis() + 3 * home.tauMillis()).isBetween(2_700.0, 14_000.0);
                });
    }

    @Test
    void aRecipeSetsColumnsOnEveryUnitAndThePoolsDeadline() {
        Scenario scenario = Scenario.load(Recipe.parse("""
                {units: 50, pools: 2, period_s: 4, deadline_s: 30,
                 columns: {sim_meter_lag_ms: 500, command_gap_ms: 5000, sim_gain: 0.5, discharge_kw: 12}}""").writeTo(folder));
        assertThat(scenario.deadlineMillis("p02")).isEqualTo(30_000);
        assertThat(scenario.pools().stream().mapToLong(PoolRow::soldWatts).sum())
                .isEqualTo(250_000);
        assertThat(scenario.fleet()).allSatisfy(unit -> {
            assertThat(unit.gain()).isEqualTo(0.5);
            assertThat(unit.nameplate().meterLagMillis()).isEqualTo(500);
            assertThat(unit.nameplate().commandGapMillis()).isEqualTo(5_000);
        });
        assertThatThrownBy(Recipe.parse("{units: 50, columns: {sim_meter: 1}}")::generate)
                .hasMessageContainingAll("sim_meter", "sim_meter_ms");
    }

    @Test
    void anEventCanHitEveryNodeOfASite() {
        Recipe recipe =
                Recipe.parse("{units: 50, nodes: 7, sites: 3, events: [{at_s: 1, do: pause, node: {site: 1}}]}");
        Scenario scenario = Scenario.load(recipe.writeTo(folder));
        assertThat(folder.resolve("scenario.yaml")).content().contains("node: [1, 4]");
        assertThat(scenario.sites()).isEqualTo(3);
        assertThat(scenario.nodeEvents().getFirst().node()).isEqualTo(new NodeSelector.Numbered(List.of(1, 4)));
        assertThatThrownBy(recipe.with("sites", 8)::generate).hasMessageContaining("7 nodes cannot fill 8 sites");
    }

    private static double share(List<SimUnit> fleet, Predicate<SimUnit> test) {
        return (double) fleet.stream().filter(test).count() / fleet.size();
    }

    private static LongSummaryStatistics poolSizes(Scenario scenario) {
        return scenario.fleet().stream()
                .collect(groupingBy(unit -> unit.nameplate().pool(), counting()))
                .values()
                .stream()
                .mapToLong(size -> size)
                .summaryStatistics();
    }

    private static List<SimUnit> hit(Scenario scenario, int event) {
        return scenario.fleet().stream()
                .filter(unit -> scenario.unitEvents().get(event).units().matches(unit.nameplate()))
                .toList();
    }
}
