package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.overload.TickLength;
import tidewell.planner.Planner;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.testkit.ManySeeds;

/** A starved node drops the commands that reach its socket too late, and its planner is not told. */
@Tag("slow")
class LostRevisionTest {
    private static final long EPOCH = 11;
    private static final int CUTS = 10;

    /** Tells its planner of a revision that moves the largest loads to the other units, just as the next target comes. Nobody gets that one. */
    private static final class Loss {
        final Map<Integer, Integer> loadBySlot = new TreeMap<>();
        long formerWatts;
        long nextWatts;

        Planner planner() {
            Planner planner = Planner.create();
            return (Planner) Proxy.newProxyInstance(
                    Planner.class.getClassLoader(), new Class<?>[] {Planner.class}, (_, method, arguments) -> {
                        if (method.getName().equals("commanded")) {
                            note((long) arguments[0], (Setpoints) arguments[1]);
                        } else if (method.getName().equals("aim") && (long) arguments[0] == EPOCH && formerWatts == 0) {
                            planner.commanded(Stamp.of(EPOCH - 1, 9), shift(), (long) arguments[2]);
                        }
                        return method.invoke(planner, arguments);
                    });
        }

        private void note(long stamp, Setpoints sent) {
            for (int i = 0; i < sent.getSlotsCount(); i++) {
                loadBySlot.put(sent.getSlots(i), sent.getWatts(i));
            }
            if (stamp == Stamp.of(EPOCH, 0)) {
                nextWatts = sumWatts();
            }
        }

        private long sumWatts() {
            return loadBySlot.values().stream().mapToLong(watts -> watts).sum();
        }

        private Setpoints shift() {
            formerWatts = sumWatts();
            List<Integer> cut = loadBySlot.keySet().stream()
                    .sorted(Comparator.comparingInt(slot -> -loadBySlot.getOrDefault(slot, 0)))
                    .limit(CUTS)
                    .toList();
            int eachWatts = cut.stream()
                            .mapToInt(slot -> loadBySlot.getOrDefault(slot, 0))
                            .sum()
                    / loadBySlot.size();
            var shifted = Setpoints.newBuilder();
            loadBySlot.forEach((slot, watts) -> shifted.addSlots(slot)
                    .addWatts(cut.contains(slot) ? 0 : watts + eachWatts)
                    .addHoldMs(2_500));
            return shifted.build();
        }
    }

    @Test
    void noTargetCountsOnACutThatWasNeverSent() {
        ManySeeds.upTo(16).allPass(seed -> {
            PoolCase pool = Hearing.withTargets(Hearing.pool("units: 120, duration_s: 26, seed: " + seed), _ -> 0.7);
            var loss = new Loss();
            var run = new Hearing(pool, pool.settings(), loss::planner);
            run.trial.cluster.gatherBuckets();
            for (Node node : run.trial.cluster.group(Shards.NONE).nodeByMachine.values()) {
                node.replica.tickBy(StarvedNodesTest.sheddingAll(new TickLength(1)));
                run.at(6_000, () -> node.backlogMillis = 100);
            }

            run.run();

            assertThat((double) loss.nextWatts)
                    .isPositive()
                    .isLessThan((double) loss.formerWatts
                            + 0.03 * (double) pool.pool().soldWatts());
        });
    }
}
