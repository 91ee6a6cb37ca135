package tidewell.dispatch.shares;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tidewell.dispatch.wire.Sums;
import tidewell.dispatch.wire.WithheldPower;
import tidewell.planner.Planner;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.Proof;
import tidewell.planner.model.StrayPower;
import tidewell.planner.model.WithheldByGrid;

/** A planner's sums on their way to the pool, and back. */
public final class Aggregates {
    static final Aggregate NOTHING =
            new Aggregate(Aggregate.Side.NONE, Aggregate.Side.NONE, 0, List.of(0L), List.of(), 0, 0);

    private Aggregates() {}

    public static Sums.Builder of(Aggregate aggregate, Proof proof) {
        var sums = Sums.newBuilder()
                .setUp(of(aggregate.up()))
                .setDown(of(aggregate.down()))
                .setHeldW(aggregate.heldWatts())
                .addAllForecastW(aggregate.forecastWatts())
                .addAllUnexplainedW(aggregate.unexplainedWatts())
                .setCountedOffW(aggregate.countedOffWatts())
                .setDoubtW(aggregate.doubtWatts())
                .setStrayUpW(aggregate.stray().upWatts())
                .setStrayDownW(aggregate.stray().downWatts())
                .setDrawW(aggregate.stray().drawWatts())
                .setOwnW(aggregate.stray().ownWatts())
                .setKeptMs(aggregate.stray().kept().longestMillis())
                .setKeptUpW(aggregate.stray().kept().upWatts())
                .setKeptDownW(aggregate.stray().kept().downWatts())
                .setKeepableUpW(aggregate.stray().kept().seenUpWatts())
                .setKeepableDownW(aggregate.stray().kept().seenDownWatts())
                .setWantedFenceMs(aggregate.wantedFenceMillis());
        sums.setProofFromMs(proof.startMillis()).setProofReadMs(proof.readMillis());
        for (float value : proof.toFloats()) {
            sums.addProof(value);
        }
        return sums.addAllProofUnheardW(floats(proof.unheardWatts()))
                .addAllProofUnsureAboveW(floatsUnlessZero(proof.unsureWatts(1)))
                .addAllProofUnsureBelowW(floatsUnlessZero(proof.unsureWatts(-1)));
    }

    private static List<Float> floats(double[] watts) {
        return Arrays.stream(watts).mapToObj(each -> (float) each).toList();
    }

    private static List<Float> floatsUnlessZero(double[] watts) {
        return Arrays.stream(watts).allMatch(each -> each == 0) ? List.of() : floats(watts);
    }

    private static double[] doubles(List<Float> watts) {
        return watts.stream().mapToDouble(Float::doubleValue).toArray();
    }

    private static Sums.Side.Builder of(Aggregate.Side side) {
        return Sums.Side.newBuilder()
                .setUsableW(side.usableWatts())
                .setLastingW(side.lastingWatts())
                .setAvailableW(side.availableWatts())
                .setAbsentW(side.absentWatts())
                .setDoubtedW(side.doubtedWatts())
                .setRatedW(side.ratedWatts())
                .setReachableW(side.reachableWatts())
                .setWithheld(of(side.withheld()));
    }

    static WithheldPower.Builder of(WithheldByGrid withheld) {
        var power = WithheldPower.newBuilder().setWatts(withheld.watts());
        withheld.largest().forEach(area -> power.addAreas(area.name()).addAreaW(area.watts()));
        return power;
    }

    /** See {@code Sums.lingering_w}. */
    public static long lingeringWatts(Planner planner) {
        double[] watts = planner.lingeringWatts(1_000);
        return watts.length > 1 ? Math.round(watts[1]) : 0;
    }

    /** The forecast begins so much later than it did when it was made. */
    static Aggregate read(Sums sums, long ageMillis) {
        return new Aggregate(
                        read(sums.getUp()),
                        read(sums.getDown()),
                        sums.getHeldW(),
                        sums.getForecastWList(),
                        sums.getUnexplainedWList(),
                        sums.getCountedOffW(),
                        sums.getWantedFenceMs(),
                        sums.getDoubtW(),
                        0,
                        strayIn(sums))
                .after(ageMillis);
    }

    static StrayPower strayIn(Sums sums) {
        return new StrayPower(
                sums.getStrayUpW(),
                sums.getStrayDownW(),
                sums.getDrawW(),
                sums.getOwnW(),
                new StrayPower.Kept(
                        sums.getKeptUpW(),
                        sums.getKeptDownW(),
                        sums.getKeptMs(),
                        sums.getKeepableUpW(),
                        sums.getKeepableDownW()));
    }

    private static Aggregate.Side read(Sums.Side side) {
        return new Aggregate.Side(
                        side.getUsableW(),
                        side.getLastingW(),
                        side.getAvailableW(),
                        side.getAbsentW(),
                        side.getDoubtedW(),
                        ratedWatts(side),
                        side.hasReachableW() ? side.getReachableW() : side.getAvailableW())
                .with(read(side.getWithheld()));
    }

    static WithheldByGrid read(WithheldPower power) {
        return new WithheldByGrid(
                power.getWatts(),
                IntStream.range(0, power.getAreasCount())
                        .mapToObj(i -> new WithheldByGrid.Area(power.getAreas(i), power.getAreaW(i)))
                        .toList());
    }

    /** A shard that is not yet heard does not say. */
    static long ratedWatts(Sums.Side side) {
        return side.hasRatedW() ? side.getRatedW() : Aggregate.Side.UNKNOWN_RATED_WATTS;
    }

    /** On the shard's clock. */
    static Proof proofIn(Sums sums) {
        float[] values = new float[sums.getProofCount()];
        for (int i = 0; i < values.length; i++) {
            values[i] = sums.getProof(i);
        }
        return Proof.fromFloats(sums.getProofFromMs(), values)
                .withUnheard(doubles(sums.getProofUnheardWList()))
                .withUnsure(doubles(sums.getProofUnsureAboveWList()), doubles(sums.getProofUnsureBelowWList()))
                .readUntil(sums.getProofReadMs());
    }
}
