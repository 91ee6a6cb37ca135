package tidewell.planner.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.Proof;
import tidewell.planner.model.ShortfallSize;
import tidewell.planner.model.StrayPower;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;

class VerdictsTest {
    private static final PoolSettings POOL = Pools.defaults("north", 100_000);

    private final Verdicts verdicts = new Verdicts();

    /** As the sum of a pool's shards is while one of them has a new leader. */
    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void aProofThatBeginsAfterTheDeadlineRulesNothingOut(int ticks) {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);

        Outlook outlook = verdicts.outlook(1, 8_000, true, Proof.atRest(6_000, ticks), sums(20_000, 0, 0), 0);

        assertThat(outlook).isInstanceOf(Outlook.Unconfirmed.class);
    }

    /** As when `keep_target_ms` is lowered under a target that has stood for long, and its ramp begins. */
    @Test
    void anEpochThatIsAimedAnewLongAfterItsDeadlineIsStillKnown() {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);

        verdicts.aim(POOL, 1, new Aim(30_000, 0), 100_000);

        assertThat(verdicts.outlook(1, 100_000, true, Proof.atRest(98_000, 0), sums(20_000, 0, 0), 0))
                .isInstanceOf(Outlook.Unconfirmed.class);
    }

    /** Until its deadline, the corridor reaches back to where power is. */
    @ParameterizedTest
    @CsvSource({"90000, true", "500000, false"})
    void aTargetBeyondAllUnitsIsNeverOnTrack(long targetWatts, boolean onTrack) {
        verdicts.aim(POOL, 1, new Aim(targetWatts, 0), 0);

        assertThat(isOnTrack(standingThrough(0, 3_400, sums(80_000, 0, 0)))).isEqualTo(onTrack);
    }

    /** The band is 1,200 W. */
    @ParameterizedTest
    @CsvSource({
        "39000, 0, 0, true",
        "38850, 0, 0, false",
        "40000, 1500, 0, false",
        "40000, 0, -1500, false",
        "42000, 0, -1500, true"
    })
    void aTargetIsOnTrackIfBothEstimatesComeNear(
            long watts, long unexplainedWatts, long countedWatts, boolean onTrack) {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        Aggregate sums = sums(watts, unexplainedWatts, countedWatts);
        standingThrough(0, 3_600, sums);

        assertThat(isOnTrack(verdicts.outlook(1, 3_650, true, Proof.NONE, sums, 0)))
                .isEqualTo(onTrack);
        standingThrough(3_700, 3_900, sums);
        assertThat(isOnTrack(verdicts.outlook(1, 29_000, true, Proof.NONE, sums(0, 0, 0), 0)))
                .as("long after its deadline, with no proof and no power")
                .isEqualTo(onTrack);
    }

    /** One and a half bands are 1,800 W. */
    @ParameterizedTest
    @CsvSource({
        "40000, 40000, 1700, true",
        "40000, 40000, 1900, false",
        "30000, 40500, 3000, false",
        "30000, 41500, 3000, true"
    })
    void andIfTheirDoubtLeavesNoRoomForAPlainMiss(long fromWatts, long toWatts, long doubtWatts, boolean onTrack) {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        standingThrough(0, 3_000, sums(fromWatts, 0, 0).withDoubt(doubtWatts, 0));

        Aggregate last = sums(toWatts, 0, 0).withDoubt(doubtWatts, 0);
        assertThat(isOnTrack(verdicts.outlook(1, 3_650, true, Proof.NONE, last, 0)))
                .isEqualTo(onTrack);
    }

    @ParameterizedTest
    @CsvSource({"-500, true", "-1000, false", "1000, true"})
    void whatTheCountersDisputeAddsToThatDoubtOnItsOwnSide(long disputedWatts, boolean onTrack) {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        standingThrough(0, 3_000, sums(30_000, 0, 0));
        Aggregate last = sums(40_000, 0, 0).withDoubt(1_000, disputedWatts);

        assertThat(isOnTrack(verdicts.outlook(1, 3_650, true, Proof.NONE, last, 0)))
                .isEqualTo(onTrack);
    }

    /** Half of 60 kW trips just before the target is due, and the counters' last word on those units stands. */
    @Test
    void powerDoesNotPassThroughATargetByUnitsThatMayHaveTrippedBeforeIt() {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        standingThrough(0, 1_200, sums(60_000, 30_000, 0));
        Aggregate late = sums(30_000, 0, 0);
        standingThrough(1_300, 3_600, late);
        Proof counted = Proof.atRest(-1_000, 20)
                .withCounted(IntStream.range(0, 20).mapToDouble(_ -> 60_000).toArray());

        assertThat(isOnTrack(verdicts.outlook(1, 3_650, true, counted, late, 0)))
                .isFalse();
    }

    /** Power turned at 32 kW, between two readings. */
    @Test
    void boundsAllowForAPeakThatNoReadingShows() {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        double[] watts = IntStream.range(0, 25)
                .mapToDouble(tick -> Math.min(30_000, 32_000 - 4_000 * Math.abs(tick - 12)))
                .toArray();
        var proof = new Proof(-1_000, watts, watts, new double[25], new double[25]);

        assertThat(verdicts.outlook(1, 5_000, true, proof, sums(0, 0, 0), 0))
                .isInstanceOfSatisfying(
                        Outlook.Shortfall.class,
                        lack -> assertThat(lack.size().leastWatts()).isBetween(7_000L, 8_000L));
    }

    /** It was stored late, and sought from 1.8 s on. No reading shows any power. */
    @ParameterizedTest
    @CsvSource({"2000, 0", "3000, 40000"})
    void andForATargetThatWasReplacedBetweenTwoReadings(long replacedMillis, long leastWatts) {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        standingThrough(1_800, replacedMillis, sums(0, 0, 0));
        verdicts.aim(POOL, 2, Aim.REST, replacedMillis);

        assertThat(verdicts.outlook(1, 5_000, true, Proof.atRest(-1_000, 25), sums(0, 0, 0), 0))
                .isInstanceOfSatisfying(
                        Outlook.Shortfall.class,
                        lack -> assertThat(lack.size().leastWatts()).isEqualTo(leastWatts));
    }

    /** Power falls from 50 to 30 kW between two ticks, and the target of 40 kW is due between them too. */
    @Test
    void andForALossJustBeforeTheTargetIsDue() {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 100);
        double[] watts = IntStream.range(0, 30)
                .mapToDouble(tick -> tick <= 4 ? 50_000 : 30_000)
                .toArray();
        var proof = new Proof(-1_000, watts, watts, new double[30], new double[30]);

        assertThat(verdicts.outlook(1, 5_000, true, proof, sums(30_000, 0, 0), 0))
                .isInstanceOfSatisfying(
                        Outlook.ReadOff.class,
                        doubt -> assertThat(doubt.size().mostWatts()).isGreaterThanOrEqualTo(10_000));
    }

    @Test
    void aSizeHasNoBoundsWhileAShardsRatingsAreUnknown() {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        var unheard = new Aggregate.Side(0, 0, 0, 0, 0, Aggregate.Side.UNKNOWN_RATED_WATTS, 0);

        assertThat(standingThrough(0, 2_000, new Aggregate(unheard, unheard, 0, List.of(), List.of(), 0, 0)))
                .isInstanceOfSatisfying(
                        Outlook.Unconfirmed.class,
                        doubt -> assertThat(doubt.size()).isEqualTo(ShortfallSize.unbounded(40_000)));
    }

    @ParameterizedTest
    @CsvSource({"39000, 0, true", "38000, 0, false", "38000, 5000, true"})
    void hindsightOverrulesAnEstimateThatIsOnTargetUnlessSilentUnitsRunDown(
            double countedWatts, long heldWatts, boolean onTrack) {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        Aggregate sound = sums(39_900, 0, 0);
        standingThrough(
                0, 9_000, new Aggregate(sound.up(), sound.down(), heldWatts, sound.forecastWatts(), List.of(), 0, 0));
        double[] counted = new double[20];
        Arrays.fill(counted, countedWatts);

        assertThat(isOnTrack(
                        verdicts.standing(POOL, 12_000, Proof.atRest(7_000, 20).withCounted(counted), sound, 0)
                                .otherwise()))
                .isEqualTo(onTrack);
    }

    @Test
    void powerMustBeOffForASecondAndAHalf() {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        standingThrough(0, 9_900, sums(40_000, 0, 0));

        assertThat(isOnTrack(standingThrough(10_000, 11_400, sums(30_000, 0, 0))))
                .isTrue();
        assertThat(standingThrough(11_500, 11_500, sums(30_000, 0, 0)))
                .isInstanceOfSatisfying(Outlook.Unconfirmed.class, doubt -> {
                    assertThat(doubt.onTrack()).isFalse();
                    assertThat(doubt.size()).isEqualTo(new ShortfallSize(10_000, -60_000, 140_000, 11_500));
                });
        assertThat(isOnTrack(standingThrough(11_600, 11_600, sums(40_000, 0, 0))))
                .isTrue();
    }

    @Test
    void aStepOfTheRampDownDoesNotMakeItsTargetMet() {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        verdicts.aim(POOL, 1, Aim.REST, 0);

        assertThat(verdicts.outlook(1, 14_000, true, Proof.atRest(-1_000, 60), sums(0, 0, 0), 0))
                .isNotInstanceOf(Outlook.Met.class);
    }

    @ParameterizedTest
    @CsvSource({"30000, true", "-2000, false", "45000, false"})
    void aPoolThatWindsDownBelongsBetweenItsLastTargetAndZero(long watts, boolean onTrack) {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        standingThrough(0, 10_000, sums(40_000, 0, 0));
        verdicts.aim(POOL, 1, Aim.REST, 0);

        assertThat(isOnTrack(standingThrough(10_100, 20_000, sums(watts, 0, 0))))
                .isEqualTo(onTrack);
    }

    /** The estimate lacks 2 kW, and a reading that is set aside shows 20 kW less. */
    @Test
    void aWarningHasTheLackThatAReadingWhichIsSetAsideShows() {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        var stray = new StrayPower(0, 20_000, 0, 0, StrayPower.NONE.kept());
        Aggregate.Side ample = sums(0, 0, 0).up();
        var sums = new Aggregate(ample, ample, 0, List.of(38_000L), List.of(), 0, 0, 0, 0, stray);
        double[] watts = new double[41];
        Arrays.fill(watts, 38_000);
        Proof proof = new Proof(0, watts, watts, new double[41], new double[41]).with(stray);
        standingThrough(0, 9_900, sums);

        assertThat(verdicts.standing(POOL, 10_000, proof, sums, 0).otherwise())
                .isInstanceOfSatisfying(
                        Outlook.Unconfirmed.class,
                        doubt -> assertThat(doubt.doubtfulWatts()).isEqualTo(22_000));
    }

    /** A silent inverter may keep 8 kW the other way. The forecast counts on that once the next target turns its way. */
    @Test
    void anEstimateThatStrayPowerPutInDoubtHasNotReachedItsTarget() {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        Aggregate.Side ample = sums(0, 0, 0).up();
        var stray = new StrayPower(0, 8_000, 0, 0, StrayPower.NONE.kept());
        standingThrough(0, 2_000, new Aggregate(ample, ample, 0, List.of(40_000L), List.of(), 0, 0, 0, 0, stray));
        standingThrough(2_100, 3_500, sums(32_000, 0, 0));

        assertThat(isOnTrack(verdicts.outlook(1, 3_650, true, Proof.NONE, sums(32_000, 0, 0), 0)))
                .isFalse();
    }

    /** The units state 20 kW. A target that may have been held up has its last call at once. */
    @ParameterizedTest
    @CsvSource({"100, false", "3650, true"})
    void statedLimitsRuleATargetOutOnlyNearItsDeadline(long lastCallMillis, boolean isShort) {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        var limited = new Aggregate.Side(20_000, 20_000, 20_000, 0, 0, 100_000, 20_000);
        var sums = new Aggregate(limited, limited, 0, List.of(20_000L), List.of(), 0, 0);
        standingThrough(0, lastCallMillis - 50, sums);

        Outlook outlook = verdicts.outlook(1, lastCallMillis, true, Proof.NONE, sums, 0);

        assertThat(outlook).isInstanceOf(isShort ? Outlook.Shortfall.class : Outlook.Unconfirmed.class);
        assertThat(isOnTrack(outlook)).isFalse();
    }

    /** Power is 8 kW short, and the last 750 ms are not read. */
    @ParameterizedTest
    @CsvSource({"0, true", "8000, true", "-8000, false"})
    void aTargetIsNotShortWhileTheEndOfAUnitsOwnPowerCouldBringIt(long ownWatts, boolean isShort) {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        Aggregate sums = sums(32_000, 0, 0).beside(new StrayPower(0, 0, 0, ownWatts, StrayPower.Kept.NONE));
        double[] watts = new double[18];
        Arrays.fill(watts, 32_000);
        var proof = new Proof(-1_000, watts, watts, new double[18], new double[18]);
        standingThrough(0, 3_600, sums);

        Outlook outlook = verdicts.outlook(1, 3_650, true, proof, sums, 0);

        assertThat(outlook).isInstanceOf(isShort ? Outlook.Shortfall.class : Outlook.Unconfirmed.class);
        assertThat(isOnTrack(outlook)).isFalse();
    }

    /** The last that its counters said was 8 kW the other way. */
    @Test
    void aShortOfAPoolWhoseUnitsAreAllSilentIsItsWholeTarget() {
        verdicts.aim(POOL, 1, new Aim(-8_000, 0), 1_000);
        var silent = new Aggregate.Side(100_000, 100_000, 0, 100_000, 0, 100_000, 0);
        var sums = new Aggregate(silent, silent, 0, List.of(-3_000L), List.of(), 0, 0);
        double[] least = new double[21];
        double[] most = new double[21];
        double[] counted = new double[21];
        Arrays.fill(least, -5_000);
        Arrays.fill(most, 60_000);
        Arrays.fill(counted, 8_000);
        Proof proof = new Proof(0, least, most, new double[21], new double[21]).withCounted(counted);
        standingThrough(1_000, 4_900, sums);

        assertThat(verdicts.outlook(1, 5_000, true, proof, sums, 12))
                .isInstanceOfSatisfying(
                        Outlook.Shortfall.class,
                        lack -> assertThat(lack.missingWatts()).isEqualTo(-8_000));
    }

    /** A shard's proof is 750 ms old when the target is due, and power has fallen from 10 to 5 kW since. */
    @Test
    void aProofThatEndsBeforeATargetDoesNotBoundWhatItLacks() {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 2_000);
        var limited = new Aggregate.Side(5_000, 5_000, 5_000, 0, 0, 100_000, 5_000);
        var sums = new Aggregate(limited, limited, 0, List.of(5_000L), List.of(), 0, 0);
        double[] watts = new double[6];
        Arrays.fill(watts, 10_000);
        var proof = new Proof(0, watts, watts, new double[6], new double[6]);

        Outlook outlook = verdicts.outlook(1, 2_100, false, proof, sums, 0);

        assertThat(outlook).isInstanceOfSatisfying(Outlook.Unconfirmed.class, doubt -> {
            assertThat(doubt.size().mostWatts()).isGreaterThanOrEqualTo(35_000);
            assertThat(doubt.size().watts()).isEqualTo(35_000);
        });
    }

    private static Aggregate sums(long watts, long unexplainedWatts, long countedOffWatts) {
        var ample = new Aggregate.Side(100_000, 100_000, 100_000, 0, 0, 100_000, 100_000);
        return new Aggregate(ample, ample, 0, List.of(watts), List.of(unexplainedWatts), countedOffWatts, 0);
    }

    /** Asks at every tick, and returns the last answer. */
    private Outlook standingThrough(long fromMillis, long toMillis, Aggregate sums) {
        for (long millis = fromMillis; millis < toMillis; millis += 100) {
            verdicts.standing(POOL, millis, Proof.NONE, sums, 0);
        }
        return verdicts.standing(POOL, toMillis, Proof.NONE, sums, 0).otherwise();
    }

    private static boolean isOnTrack(Outlook outlook) {
        return outlook instanceof Outlook.Unconfirmed doubt && doubt.onTrack();
    }

    @Test
    void readingsWhoseMiddleIsPlainlyShortOfTheTargetRaiseAnAlarm() {
        assertThat(outlookOfReadingsThatAreOff(-1)).isInstanceOf(Outlook.ReadOff.class);
    }

    @Test
    void andSoDoThoseWhoseMiddleIsAsFarPastIt() {
        assertThat(outlookOfReadingsThatAreOff(1)).matches(outlook -> !isOnTrack(outlook), "is an alarm");
    }

    /** The estimate is on target, and the readings 1.8 bands from it. A small silent unit leaves the bounds within reach. */
    private Outlook outlookOfReadingsThatAreOff(int sign) {
        verdicts.aim(POOL, 1, new Aim(40_000, 0), 0);
        Aggregate onTarget = sums(40_000, 0, 0);
        standingThrough(0, 3_900, onTarget);
        double[] watts = new double[30];
        Arrays.fill(watts, 40_000 + sign * 2_200);
        Proof proof =
                new Proof(-1_000, watts, watts, new double[30], new double[30]).besideUnread(-1_600, 1_600, 2_300);
        return verdicts.outlook(1, 7_000, true, proof, onTarget, 0);
    }
}
