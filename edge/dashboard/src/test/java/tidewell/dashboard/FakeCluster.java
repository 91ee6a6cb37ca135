package tidewell.dashboard;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import tidewell.dispatch.status.LackOfCover;
import tidewell.dispatch.status.LingeringLack;
import tidewell.dispatch.status.MeterSumQuality;
import tidewell.dispatch.status.PoolStatus;
import tidewell.dispatch.wire.Alarm;
import tidewell.planner.model.Figures;
import tidewell.protocol.Orders;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Order;

/** Node 0 of three, in a cluster with the pools a and b. Its peers do not answer. */
final class FakeCluster implements Site {
    static final String MAKER = "<img src=x>";

    final List<Seen> replicas = new CopyOnWriteArrayList<>();
    final List<Heard> notices = new CopyOnWriteArrayList<>();

    final List<String> pools = new CopyOnWriteArrayList<>(List.of("b", "a"));
    volatile Readiness readiness = new Readiness(true, 2, 0);

    private final Runnable onPoll;

    /** The action runs once for each overview. */
    FakeCluster(Runnable onPoll) {
        this.onPoll = onPoll;
    }

    /** With a token of 1 it is in epoch 7. It has a target of 1,500 kW. */
    static Seen seen(String pool, int coordinator, long token, boolean covered, long ageMillis) {
        return seen(pool, coordinator, token, covered, ageMillis, 1_500_000, 1_480_000, Optional.empty(), false, 0);
    }

    static Seen troubled(String pool, Optional<Notice.Kind> trouble, boolean silent) {
        return seen(
                pool,
                0,
                1,
                true,
                0,
                1_500_000,
                trouble.equals(Optional.of(Notice.Kind.UNCONFIRMED)) ? 1_200_000 : 1_480_000,
                trouble.map(kind -> alarm(notice(pool, kind, 7, 0).notice())),
                silent,
                0);
    }

    /** It takes 0.2 MW of the 0.9 MW that it should. */
    static Seen downward(String pool) {
        return seen(pool, 0, 1, true, 0, -900_000, -200_000, shortfall(pool, -700_000), false, 0);
    }

    static Seen shortBy(String pool, long watts) {
        return seen(pool, 0, 1, true, 0, 1_500_000, 1_480_000, shortfall(pool, watts), false, 0);
    }

    private static Optional<Alarm> shortfall(String pool, long watts) {
        return Optional.of(alarm(notice(pool, Notice.Kind.SHORT, 7, 0).notice()).toBuilder()
                .setWatts(watts)
                .build());
    }

    /** Its figures have just come to cover what it sold. */
    static Seen lately(String pool, LackOfCover lack) {
        var troubles = new LingeringLack.Troubles(Optional.of(lack), Optional.empty(), 0, false);
        return new Seen(seen(pool, 0, 1, true, 0).status().with(troubles), 0);
    }

    /** It is untested upward, and lacks charge downward. */
    static Seen lackingBothWays(String pool) {
        var troubles = new LingeringLack.Troubles(Optional.of(LackOfCover.UNTESTED), Optional.empty(), 0, false);
        return new Seen(seen(pool, 0, 1, false, 0).status().with(troubles), 0);
    }

    static Seen spendingReserve(String pool) {
        return seen(pool, 0, 1, true, 0, 1_500_000, 1_480_000, Optional.empty(), false, 640_000);
    }

    /** It is on target, and one unit has just dropped out. */
    static Seen afterADropout(String pool) {
        var doubt = Alarm.newBuilder()
                .setCause(Alarm.Cause.AT_RISK)
                .setWatts(60_000)
                .setDetail("1 unit is out of reach");
        return seen(pool, 0, 1, true, 0, 1_500_000, 1_480_000, Optional.of(doubt.build()), false, 0);
    }

    /** Others stand in for the half of its units that are silent. */
    static Seen withSilentUnits(String pool) {
        return seen(
                pool, 0, 1, true, 0, 1_500_000, 1_480_000, Optional.empty(), false, 0, Order.getDefaultInstance(), 90);
    }

    static Seen stopped(String pool) {
        var order = Order.newBuilder().setKind(Order.Kind.STOP).setNumber(7).setGivenUs(1_799_999_000_000_000L);
        return seen(pool, 0, 1, true, 0, 0, 0, Optional.empty(), false, 0, order.build(), 10);
    }

    /** Its sums lack power. */
    static Seen onManualAndShort(String pool) {
        Alarm alarm = alarm(notice(pool, Notice.Kind.SHORT, 7, 0).notice());
        var order = Order.newBuilder()
                .setKind(Order.Kind.MANUAL)
                .setNumber(7)
                .setGivenUs(1_799_999_000_000_000L)
                .setUntilUs(1_800_000_000_000_000L)
                .setBy("ada")
                .setReason("by telephone, https://tickets.example/" + "x".repeat(150));
        return seen(pool, 0, 1, true, 0, 1_500_000, 1_200_000, Optional.of(alarm), false, 0, order.build(), 10);
    }

    private static Seen seen(
            String pool,
            int coordinator,
            long token,
            boolean covered,
            long ageMillis,
            long targetWatts,
            long deliveredWatts,
            Optional<Alarm> alarm,
            boolean silent,
            long uncoveredWatts) {
        return seen(
                pool,
                coordinator,
                token,
                covered,
                ageMillis,
                targetWatts,
                deliveredWatts,
                alarm,
                silent,
                uncoveredWatts,
                Order.getDefaultInstance(),
                10);
    }

    private static Seen seen(
            String pool,
            int coordinator,
            long token,
            boolean covered,
            long ageMillis,
            long targetWatts,
            long deliveredWatts,
            Optional<Alarm> alarm,
            boolean silent,
            long uncoveredWatts,
            Order order,
            int silentUnits) {
        var side = new Figures.Direction(
                4_000_000,
                3_000_000,
                2_500_000,
                covered ? 2_900_000 : 1_000_000,
                3_900_000,
                5_000_000,
                2_900_000,
                1_100_000);
        var figures = new Figures(
                100,
                90,
                deliveredWatts,
                0,
                0,
                side,
                side,
                List.of(new Figures.Maker(MAKER, 90, silentUnits, 2)),
                List.of(new Figures.Suspect("u9", Figures.Trouble.METER_STUCK)),
                uncoveredWatts,
                0,
                0);
        var status = new PoolStatus(
                Pools.defaults(pool, 2_000_000),
                1,
                List.of(0, 1, 2),
                coordinator,
                token,
                coordinator >= 0,
                6 + token,
                0,
                true,
                7,
                targetWatts,
                0,
                0,
                0,
                0,
                figures,
                Orders.overrides(order) ? MeterSumQuality.LACKS_POWER : MeterSumQuality.GOOD,
                alarm,
                Optional.empty(),
                silent,
                !silent,
                false,
                0,
                order,
                LingeringLack.Troubles.NONE);
        return new Seen(status, ageMillis);
    }

    /** Its operator's targets are all refused. */
    static Seen refusing(String pool) {
        return seen(
                pool,
                0,
                1,
                true,
                0,
                0,
                0,
                Optional.of(Alarm.newBuilder()
                        .setCause(Alarm.Cause.REFUSING)
                        .setSeverity(Alarm.Severity.CRITICAL)
                        .setDetail("3 were too large")
                        .build()),
                false,
                0);
    }

    private static Alarm alarm(Notice notice) {
        boolean isShort = notice.getKind() == Notice.Kind.SHORT;
        return Alarm.newBuilder()
                .setCause(isShort ? Alarm.Cause.SHORT : Alarm.Cause.AT_RISK)
                .setSeverity(isShort ? Alarm.Severity.CRITICAL : Alarm.Severity.WARNING)
                .setWatts(notice.getWatts())
                .setDetail(notice.getCause())
                .setStartUs(notice.getRaisedUs())
                .build();
    }

    static Heard notice(String pool, Notice.Kind kind, long epoch, long ageMillis) {
        return new Heard(
                pool,
                Notice.newBuilder()
                        .setKind(kind)
                        .setEpoch(epoch)
                        .setWatts(300_000)
                        .setCause("units are silent")
                        .build(),
                ageMillis);
    }

    @Override
    public int self() {
        return 0;
    }

    @Override
    public Readiness readiness() {
        return readiness;
    }

    @Override
    public Map<Integer, URI> nodes() {
        URI address = URI.create("http://localhost/");
        return Map.of(0, address, 1, address, 2, address);
    }

    @Override
    public List<String> pools() {
        onPoll.run();
        return pools;
    }

    @Override
    public List<Seen> replicas() {
        return replicas;
    }

    @Override
    public List<Heard> notices() {
        return notices;
    }

    @Override
    public CompletableFuture<NodeView> ask(int node, NodeView.Question question) {
        return CompletableFuture.failedFuture(new TimeoutException());
    }
}
