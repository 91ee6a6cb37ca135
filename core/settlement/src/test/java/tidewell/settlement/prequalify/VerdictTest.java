package tidewell.settlement.prequalify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.common.InputException;

/** Profiles, and what they make of power that is written by hand. Every test is at 1,000 kW. */
class VerdictTest {
    private static final Profile GERMAN = Profile.read("de-afrr");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            3100 | 3101 | 850  | phase 'up 2': 400 s into it the power is 15% off its mean, and 10% is the limit
            5000 | 5031 | -930 | phase 'down 1': 94.8% of its seconds are in the band, and 95% must be
            900  | 1800 | 850  | phase 'up 1': its mean is 850 kW, for a target of 1000 kW
            1800 | 1831 | 1000 | phase 'rest 2': the power did not react within 30 s
            1300 | 1311 | NaN  | phase 'up 1': the power is unknown for 11 s in a row
            7200 | 8100 | NaN  | phase 'rest 5': the power is unknown for 600 s in a row
            """)
    void eachRuleNamesItsPhase(int from, int end, double kw, String fault) {
        Verdict verdict = judge(GERMAN, from, end, kw);
        assertThat(verdict.faults()).containsExactly(fault);
        assertThat(verdict.figures()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"5000, 5030, -930", "1800, 1830, 1000", "1300, 1310, NaN", "900, 1200, 500"})
    void whatIsJustWithinTheRulesPasses(int from, int end, double kw) {
        assertThat(judge(GERMAN, from, end, kw).faults()).isEmpty();
    }

    @Test
    void aRestThatLeansOneWayLowersThatQualifiedPower() {
        assertThat(judge(GERMAN, 1_800, 2_700, 30).figures())
                .containsExactly("qualified power up: 970 kW", "qualified power down: 1000 kW");
    }

    @Test
    void aScoreFailsUnitsThatStopAndNamesTheWorstPhase() {
        Profile pjm = Profile.read("pjm");
        assertThat(judge(pjm, 0, 0, 0).figures()).singleElement().asString().matches("performance score: (100|99.9)%");
        assertThat(judge(pjm, 1_200, 2_100, 0).faults())
                .filteredOn(fault -> fault.contains("score"))
                .singleElement()
                .asString()
                .startsWith("phase 'full power': the test's score is 62.");
    }

    @Test
    void aDipThatTheScoreForgivesFailsPjmsTestAllTheSame() throws IOException {
        Verdict verdict = judge(Profile.read("pjm"), 1_300, 1_303, -850);

        assertThat(verdict.faults())
                .containsExactly(
                        "phase 'full power': 100 s into it the power is 15% off the targets of the last 20 s, and 10% is the limit");
        assertThat(new Report(verdict, new Trace(verdict.kw, 0, 0), "").html()).contains("<polygon class='limit'");
        assertThat(judge(Profile.read("pjm"), 1_300, 1_303, -900).faults()).isEmpty();
    }

    @Test
    void aMarketsOwnSignalTakesThePlaceOfTheProfiles(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("regd.csv"), "t_s,signal\n0,0.5\n602,-1\n2400,0\n");
        Profile own = Profile.read("pjm").following(file);

        assertThat(own.steps(10)).containsExactly(new Profile.Step(602, 5), new Profile.Step(1_798, -10));
        assertThat(judge(own, 700, 703, -850).faults())
                .singleElement()
                .asString()
                .startsWith("phase 'min 10 to 15': 100 s");
        assertThatThrownBy(() -> GERMAN.following(file)).hasMessageContaining("cannot judge a signal");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0,1 600,1         | from t_s 0 to 2400
            2,1 2400,1        | from t_s 0 to 2400
            0,50 2400,1       | line 2
            0,1 0,0.5 2400,1  | line 3
            """)
    void aWrongSignalIsRefusedWithItsCause(String rows, String cause, @TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("regd.csv"), "t_s,signal\n" + rows.replace(' ', '\n') + "\n");

        assertThatThrownBy(() -> Profile.read("pjm").following(file))
                .isInstanceOf(InputException.class)
                .hasMessageContainingAll("regd.csv", cause);
    }

    @Test
    void recordsStandInOnlyAcrossAShortBreakAndWithinNarrowBounds() {
        Trace trace = Trace.of("""
                delivered_kw,settled_kw,settled_kw_low,settled_kw_high,quality
                850,1000,990,1010,good
                ,1000,990,1010,unknown
                500,1000,990,1010,partial
                ,0,0,1000,silent
                1000,,,,good
                """ + "700,1000,990,1010,partial\n".repeat(31), 1_000);
        assertThat(trace.kw()).startsWith(850, 1_000, 1_000).endsWith(700, 700);
        assertThat(trace.kw()[3]).isNaN();
        assertThat(trace.filled()).isEqualTo(2);
    }

    @Test
    void aPartialFigureIsUnknownOnlyIfTheRecordsRuleItOutAndShowNoMiss() {
        Trace trace = Trace.of("""
                target_kw,delivered_kw,settled_kw,settled_kw_low,settled_kw_high,quality
                1000,750,980,870,1110,partial
                -1000,-750,-980,-1110,-870,partial
                1000,750,980,870,1110,good
                1000,880,980,870,1110,partial
                1000,500,970,550,1110,partial
                1000,750,880,870,1110,partial
                1000,750,,,,partial
                1000,860,970,865,1100,partial
                """, 1_000);
        assertThat(trace.kw()[0]).isNaN();
        assertThat(trace.kw()[1]).isNaN();
        assertThat(trace.kw()).endsWith(750, 880, 500, 750, 750, 860);
        assertThat(trace.filled()).isZero();
    }

    @Test
    void theReportShowsTolerancesAndKeepsTextAsText() throws IOException {
        Verdict verdict = judge(GERMAN, 3_100, 3_101, 850);
        assertThat(new Report(verdict, new Trace(verdict.kw, 0, 0), "<script> $1 {{title}}").html())
                .contains("The test failed.", "&lt;script&gt; $1 {{title}}", "<rect class='band'", "<rect class='miss'")
                .doesNotContain("<script>");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {name: a, seconds: 60, pct: 1}                                    | in percent
            {name: a, seconds: 60, pct: 150}                                  | line 3, pct
            {name: a, seconds: 15, pct: 100}                                  | over by arrive_s
            {name: a, minutes: 15, pct: 100}                                  | unknown key
            {name: a, seconds: 60, pct: [50, 5]}                              | several values
            {name: a, seconds: 60, pct: 50}, {name: a, seconds: 60, pct: 0}   | there twice
            {name: a, seconds: 28800, pct: 5}, {name: b, seconds: 60, pct: 0} | over 28800 seconds
            """)
    void aWrongProfileIsRefusedWithItsCause(String phases, String cause, @TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("mine.yaml"), """
                title: mine
                tolerances: {react_s: 10, arrive_s: 15, band_pct: 5, in_band_pct: 95, limit_pct: 10}
                phases: [%s]
                """.formatted(phases));
        assertThatThrownBy(() -> Profile.read(file.toString()))
                .isInstanceOf(InputException.class)
                .hasMessageContainingAll("mine.yaml", cause);
    }

    /** The power is on its target, but for one stretch. */
    private static Verdict judge(Profile profile, int from, int end, double kw) {
        double[] power = profile.targetsKw(1_000);
        Arrays.fill(power, from, end, kw);
        return new Verdict(profile, 1_000, power);
    }
}
