package tidewell.verification.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Steps;
import tidewell.verification.world.Check;
import tidewell.verification.world.NodeFaults;
import tidewell.verification.world.Run;
import tidewell.verification.world.Timeline;

/**
 * A pool as a desk runs it, for the truth of its notices: with late and coarse meters, a schedule, awards, targets that
 * stand or run out, changes of settings and splits, through the usual faults and single cut links.
 */
public final class MarketWorld {
    private static final long FAULTS_MILLIS = 60_000;
    private static final long RECOVERY_MILLIS = 120_000;
    private static final long STEADY_MILLIS = 40_000;
    private static final long RETRY_MILLIS = 300;
    private static final int LAST_STEP_SECOND = 80;
    private static final List<Integer> KEEP_MILLIS = List.of(5_000, 10_000, 3_600_000);

    private final long seed;
    private final List<Integer> keepMillis;
    private final int meterKinds;
    private final Scene scene;
    private final Timeline timeline;
    private final NoticeChecker checker;
    private final InverterFaults inverterFaults;
    private final List<Target> sent = new ArrayList<>();
    private long acceptedSeq;
    private boolean calm;

    private MarketWorld(long seed, List<Integer> keepMillis) {
        this.keepMillis = keepMillis;
        this.seed = seed;
        var random = new SplittableRandom(~seed);
        PoolSettings pool = drawPool(random);
        meterKinds = 1 + random.nextInt(3);
        List<Meter> meters = IntStream.range(0, Scene.UNITS)
                .mapToObj(slot -> slot % 3 < meterKinds - 1 ? Meter.late(random) : Meter.EXACT)
                .toList();
        int shards = random.nextBoolean() ? 1 : 2;
        scene = new Scene(seed, pool, shards, meters::get);
        timeline = scene.timeline;
        timeline.tell("%d logs of units, %d makers of late meters, keep_target_ms %d, %s"
                .formatted(
                        shards,
                        meterKinds - 1,
                        pool.getKeepTargetMs(),
                        pool.getSchedule().toString().replaceAll("\\s+", " ")));
        checker = new NoticeChecker(scene, pool);
        inverterFaults = new InverterFaults(scene);
        if (shards == 1 && timeline.chance(0.2)) {
            timeline.after(timeline.spread(1_000, 30_000), () -> {
                timeline.tell("the pool is split");
                scene.split(2);
            });
        }
    }

    public static Run run(long seed) {
        return new MarketWorld(seed, KEEP_MILLIS).runThroughFaults();
    }

    /** The same with faults of the inverters too. No target runs out, since the power of a pool without one is not watched. */
    static Run runWithUnaskedPower(long seed) {
        var world = new MarketWorld(seed, List.of(KEEP_MILLIS.getLast()));
        world.inverterFaults.begin();
        return world.runThroughFaults();
    }

    private PoolSettings drawPool(SplittableRandom random) {
        var pool = Scene.POOL.toBuilder()
                .setKeepTargetMs(keepMillis.get(random.nextInt(keepMillis.size())))
                .setRampDownMs(2_000);
        if (random.nextInt(3) == 0) {
            pool.setScheduleRampMs(random.nextBoolean() ? 0 : 10_000)
                    .getScheduleBuilder()
                    .setEnergy(drawSteps(random, -30_000, 30_000));
        }
        if (random.nextInt(4) == 0) {
            pool.setLimitToAward(true)
                    .getScheduleBuilder()
                    .setUp(drawSteps(random, 30_000, 60_000))
                    .setDown(drawSteps(random, 30_000, 60_000));
        }
        return pool.build();
    }

    private static Steps drawSteps(SplittableRandom random, long leastWatts, long mostWatts) {
        var steps = Steps.newBuilder();
        for (long second = 25L + random.nextInt(20); second < LAST_STEP_SECOND; second += 12 + random.nextInt(30)) {
            steps.addFromS(second).addWatts(random.nextLong(leastWatts, mostWatts));
        }
        return steps.build();
    }

    private Run runThroughFaults() {
        var nodeFaults = scene.logs().stream().map(NodeFaults::new).toList();
        for (NodeFaults faults : nodeFaults) {
            faults.makeNoMoves();
            faults.begin(timeline.spread(4_000, 200_000));
        }
        var unitFaults = new UnitFaults(timeline, scene.logs(), scene.sites);
        unitFaults.begin(timeline.spread(2_000, 100_000));
        nowAndThen(this::cutALink);
        nowAndThen(this::tripMany);
        nowAndThen(this::changeHowLongTargetsAreKept);
        operate();
        timeline.run(FAULTS_MILLIS);
        calm = true;
        nodeFaults.forEach(NodeFaults::end);
        unitFaults.end();
        inverterFaults.end();
        return finish();
    }

    /** A target that the units can meet is then left to stand, and the last word on it must be good. */
    private Run finish() {
        keepTargetsFor(KEEP_MILLIS.getLast());
        timeline.run(5_000);
        timeline.require(
                timeline.runUntil(() -> !scene.isSplitting(), RECOVERY_MILLIS),
                Check.RECOVERS,
                "a split has not ended");
        for (long waited = 0; waited < RECOVERY_MILLIS && (waited == 0 || acceptedSeq < sent.size()); waited += 2_000) {
            send(30_000);
            timeline.run(2_000);
        }
        timeline.require(acceptedSeq == sent.size(), Check.RECOVERS, "no target is accepted");
        timeline.run(STEADY_MILLIS);
        checker.finish(meterKinds == 1);
        return new Run(seed, timeline, scene.audit.counts);
    }

    /** Mostly a target each period, in steps or jumps. Now and then none for a long time. */
    private void operate() {
        if (!calm) {
            long lastWatts = sent.isEmpty() ? 0 : sent.getLast().watts();
            long soldWatts = Scene.POOL.getSoldW();
            long watts = timeline.chance(0.3)
                    ? timeline.random().nextLong(-soldWatts, soldWatts)
                    : Math.clamp(lastWatts + timeline.random().nextLong(-3_000, 3_000), -soldWatts, soldWatts);
            send(timeline.chance(0.05) ? 4 * watts : watts);
            timeline.after(
                    Scene.POOL.getPeriodMs() * (timeline.chance(0.2) ? timeline.spread(2, 20) : 1), this::operate);
        }
    }

    private void send(long watts) {
        sent.add(new Target(sent.size() + 1, watts, timeline.nowMicros()));
        timeline.tell("seq %d asks for %d W".formatted(sent.size(), watts));
        checker.due(sent.getLast());
        insist(sent.getLast());
    }

    private void insist(Target target) {
        long ageMillis = (timeline.nowMicros() - target.dueMicros()) / 1_000;
        if (target.seq() > acceptedSeq && ageMillis < Scene.POOL.getPeriodMs()) {
            scene.pool().onLoop(timeline.anyOf(scene.pool().wanted()), replica -> {
                // The operator of this world tells the whole age, so that no wait is unseen.
                var offer = new Offer(
                        target.seq(), target.watts(), (replica.life.trueMicros() - target.dueMicros()) / 1_000);
                replica.tenant.offer(offer, answer -> {
                    if (answer instanceof Answer.Accepted) {
                        acceptedSeq = Math.max(acceptedSeq, target.seq());
                    }
                });
            });
            timeline.after(RETRY_MILLIS, () -> insist(target));
        }
    }

    private void nowAndThen(Runnable mishap) {
        timeline.after(timeline.random().nextLong(2 * FAULTS_MILLIS), () -> {
            if (!calm) {
                mishap.run();
                nowAndThen(mishap);
            }
        });
    }

    private void cutALink() {
        int one = timeline.random().nextInt(3);
        int other = (one + 1 + timeline.random().nextInt(2)) % 3;
        boolean bothWays = timeline.chance(0.6);
        long millis = timeline.spread(2_000, 20_000);
        timeline.tell(
                "for %d ms node %d does not reach %d%s".formatted(millis, one, other, bothWays ? ", nor back" : ""));
        for (var log : scene.logs()) {
            timeline.after(millis, log.cutLink(one, other));
            if (bothWays) {
                timeline.after(millis, log.cutLink(other, one));
            }
        }
    }

    private void tripMany() {
        int count = timeline.random().nextInt(4, Scene.UNITS + 1);
        long millis = timeline.spread(2_000, 20_000);
        timeline.tell("%d units trip for %d ms".formatted(count, millis));
        for (Site site : scene.sites.subList(0, count)) {
            site.trip();
            timeline.after(millis, site::boot);
        }
    }

    private void changeHowLongTargetsAreKept() {
        keepTargetsFor(timeline.anyOf(keepMillis));
    }

    private void keepTargetsFor(int millis) {
        timeline.tell("keep_target_ms is set to " + millis);
        checker.keptFor(millis);
        scene.set(pool -> pool.setKeepTargetMs(millis));
    }
}
