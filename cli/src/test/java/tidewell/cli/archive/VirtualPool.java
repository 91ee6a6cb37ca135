package tidewell.cli.archive;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidewell.dispatch.Offer;
import tidewell.dispatch.PoolReplica;
import tidewell.dispatch.Surroundings;
import tidewell.dispatch.UnitLink;
import tidewell.input.PoolRow;
import tidewell.planner.Planner;
import tidewell.protocol.Layout;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;
import tidewell.scenario.Scenario;
import tidewell.scenario.SimUnit;
import tidewell.settlement.ledger.CutRule;
import tidewell.settlement.ledger.PoolLedger;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.simulator.Client;
import tidewell.simulator.Fleet;
import tidewell.simulator.History;
import tidewell.testkit.SteadyLog;
import tidewell.testkit.VirtualTime;

/** One pool of a scenario in virtual time, with the real dispatcher, planner, physics and ledger on a lone replica. */
final class VirtualPool {
    /** 2027-01-15T00:00Z. */
    static final long START_MICROS = 1_799_971_200_000_000L;

    private static final long WARM_UP_MILLIS = 10_000;
    private static final long DRAIN_MILLIS = 40_000;
    private static final long COMMIT_MILLIS = 5;
    private static final double SAMPLES_PER_HOUR = 36_000;

    /** The pool's true energy. */
    record Truth(double upKwh, double downKwh) {}

    private final VirtualTime time = new VirtualTime(START_MICROS);
    private final Map<Client, UnitLink> links = new HashMap<>();
    private final Scenario scenario;
    private final PoolRow pool;
    private final List<SimUnit> units;
    private final PoolLedger ledger;
    private final PoolReplica replica;
    private final Fleet fleet;
    private Truth truth = new Truth(0, 0);

    VirtualPool(Scenario scenario, PoolRow pool, Path archive) {
        this.scenario = scenario;
        this.pool = pool;
        units = scenario.fleet().stream()
                .filter(unit -> unit.nameplate().pool().equals(pool.name()))
                .toList();
        var folder = new SegmentFolder(archive.resolve(pool.name()));
        ledger = new PoolLedger(new PoolLedger.Surroundings(
                pool.name(), 0, folder, Duration.ZERO, CutRule.DEFAULT, time, time, (_, _) -> {}, time, () -> false));
        replica = new PoolReplica(new Surroundings(0, 1, time, time, (_, _) -> {}, _ -> {}), Planner.create(), ledger);
        fleet = new Fleet(scenario.seed(), units, START_MICROS, this::deliver, new History() {
            @Override
            public void power(long atMicros, String name, double watts, double upWatts, double downWatts) {
                double kwh = watts / 1_000 / SAMPLES_PER_HOUR;
                truth = new Truth(truth.upKwh() + Math.max(kwh, 0), truth.downKwh() + Math.max(-kwh, 0));
            }
        });
    }

    Truth run() {
        return run(Pools.defaults(pool.name(), pool.soldWatts()));
    }

    /** Leaves the whole record sealed. */
    Truth run(PoolSettings settings) {
        var log = new SteadyLog(0, List.of(0), this::commit);
        replica.layout(new Layout(1, List.of(new Layout.Holder(0, "virtual:0"))));
        replica.define(1, settings, Fleet.roster(units));
        replica.start(log);
        ledger.start(log);
        passUntil(WARM_UP_MILLIS / 2);
        for (Client client : fleet.clients()) {
            replica.hello(
                    link(client),
                    Hello.newBuilder().addAllUnits(client.units(pool.name())).build());
        }
        fleet.schedule(scenario.unitEvents(), START_MICROS + WARM_UP_MILLIS * 1_000);
        long seq = 0;
        for (var target : scenario.targets()) {
            if (target.pool().equals(pool.name())) {
                passUntil(WARM_UP_MILLIS + Math.round(target.atSeconds() * 1_000));
                replica.offer(new Offer(++seq, Math.round(target.kw() * 1_000), 0), _ -> {});
            }
        }
        fleet.finish();
        passUntil(time.nowMillis() + DRAIN_MILLIS);
        var _ = ledger.view().thenAccept(view -> ledger.hurry(view.orElseThrow()));
        passUntil(time.nowMillis() + WARM_UP_MILLIS);
        return truth;
    }

    private void deliver(Client from, String name, Reports reports) {
        replica.reports(link(from), reports.toByteString(), time.nowMillis());
    }

    private UnitLink link(Client client) {
        return links.computeIfAbsent(client, _ -> new PerfectLink());
    }

    private void passUntil(long endMillis) {
        while (time.nowMillis() < endMillis) {
            time.skip(1);
            fleet.advanceTo(time.wallMicros());
            time.pass(0);
        }
    }

    private void commit(ByteString entry) {
        time.execute(() -> replica.appended(SteadyLog.TERM, entry));
        time.schedule(() -> replica.apply(SteadyLog.TERM, entry), COMMIT_MILLIS);
    }

    private final class PerfectLink implements UnitLink {
        @Override
        public boolean speaksFor(Unit unit) {
            return true;
        }

        @Override
        public boolean congested() {
            return false;
        }

        @Override
        public void send(Downlink message) {
            time.execute(() -> fleet.receive(pool.name(), message, time.wallMicros()));
        }

        @Override
        public void reject(String reason) {
            throw new IllegalStateException(reason);
        }
    }
}
