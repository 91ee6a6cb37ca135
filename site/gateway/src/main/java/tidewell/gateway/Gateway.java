package tidewell.gateway;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import tidewell.agent.Agent;
import tidewell.agent.Inverter;
import tidewell.gateway.api.Api;
import tidewell.gateway.api.MakerFile;
import tidewell.gateway.journal.SharedJournal;
import tidewell.link.Links;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Reports;

/** All of a gateway but its sockets, disk and timer. One thread makes all calls. */
final class Gateway implements Links.Listener {
    static final int TICK_MILLIS = 25;

    private static final int KEEP_LINKS_MILLIS = 250;

    private final SharedJournal journal;
    private final LongSupplier clockMillis;
    private final Links links;
    private final Requests requests;
    private final Map<String, Orders> batteries = new LinkedHashMap<>();
    private final Map<String, CloudPool> pools = new TreeMap<>();
    private final Map<String, Member> byId = new HashMap<>();

    /** The clock as it was last read. Reading it takes a system call, which is too slow for each of thousands of units. */
    private long nowMillis;

    private long linksDueMillis = Long.MIN_VALUE;
    private long stoppedMark = Long.MAX_VALUE;

    /** What a gateway runs on. */
    record Parts(
            Api api,
            Function<Links.Listener, Links> links,
            SharedJournal journal,
            LongSupplier clockMillis,
            RandomGenerator chance,
            Consumer<String> complaints) {}

    Gateway(MakerFile maker, List<UnitRow> rows, List<String> nodes, Parts parts) {
        journal = parts.journal();
        clockMillis = parts.clockMillis();
        nowMillis = clockMillis.getAsLong();
        Function<String, CloudPool> pool =
                name -> pools.computeIfAbsent(name, _ -> new CloudPool(name, maker.maker(), nodes, parts.complaints()));
        var former = new HashSet<>(journal.names());
        for (UnitRow row : rows) {
            var name = new SharedJournal.Name(row.pool(), row.unit());
            former.remove(name);
            SharedJournal.Account account = journal.account(name);
            var orders = new Orders(row.id(), row, maker, journal, nowMillis, parts.complaints());
            var battery = new CloudBattery(row, maker, orders, () -> nowMillis, parts.complaints());
            long turnMillis = nowMillis + (long) batteries.size() * Agent.REPORT_PERIOD_MILLIS / rows.size();
            var member = new Member(row.unit(), agent(battery, account, parts), battery, turnMillis);
            pool.apply(row.pool()).add(member);
            byId.put(row.id(), member);
            batteries.put(row.id(), orders);
        }
        var loadOfUnit = new HashMap<SharedJournal.Name, PossibleLoad>();
        journal.loads()
                .forEach((id, load) -> loadOfUnit.put(
                        load.unit(),
                        batteries.computeIfAbsent(
                                        id, _ -> new Orders(id, null, maker, journal, nowMillis, parts.complaints()))
                                .possible));
        for (SharedJournal.Name name : former) {
            var battery = new FormerBattery(name, loadOfUnit.get(name), maker);
            if (battery.mayBeLoaded() || journal.account(name).owes()) {
                Agent agent = agent(battery, journal.account(name), parts);
                agent.stop(nowMillis);
                pool.apply(name.pool()).add(new Member(name.unit(), agent, battery, nowMillis));
            }
        }
        requests = new Requests(maker, batteries, this::take, this::readClock, parts);
        links = parts.links().apply(this);
    }

    private static Agent agent(Inverter inverter, SharedJournal.Account account, Parts parts) {
        return new Agent(parts.chance().nextLong() | 1, inverter, account);
    }

    private long readClock() {
        nowMillis = clockMillis.getAsLong();
        return nowMillis;
    }

    /** From an extension's stream. */
    void streamed(Api.Reading reading) {
        take(reading, readClock());
    }

    private void take(Api.Reading reading, long requestMillis) {
        Member member = byId.get(reading.id());
        if (member != null) {
            member.take(reading, requestMillis, nowMillis);
        } else if (batteries.containsKey(reading.id())) {
            batteries.get(reading.id()).read(reading, requestMillis);
        }
    }

    @Override
    public void connected(String address) {
        pools.values().forEach(pool -> pool.connected(links, address));
    }

    @Override
    public void received(String name, Downlink message) {
        CloudPool pool = pools.get(name);
        if (pool != null) {
            pool.receive(message, requests.takesLoads(readClock()), nowMillis);
        }
    }

    /** While the journal writes, no report is made. So a disk that hangs makes the units silent, and holds up no release. */
    void tick() {
        readClock();
        boolean mayReport = !journal.isWriting();
        var batches = new LinkedHashMap<CloudPool, List<Reports>>();
        pools.values().forEach(pool -> batches.put(pool, pool.tick(mayReport, requests.isHeard(nowMillis), nowMillis)));
        requests.send();
        if (mayReport) {
            journal.flush(nowMillis, () -> batches.forEach((pool, reports) -> pool.send(links, reports)));
        }
        if (nowMillis >= linksDueMillis) {
            linksDueMillis = nowMillis + KEEP_LINKS_MILLIS;
            pools.values().removeIf(pool -> pool.members().stream().allMatch(Member::isDone));
            var wanted = new HashSet<String>();
            pools.values().forEach(pool -> wanted.addAll(pool.keep(links, nowMillis)));
            links.keep(wanted, nowMillis);
        }
    }

    /** Ends every setpoint, and refuses all commands from now on. Ticks must go on until it is {@link #safeToExit}. */
    void stop() {
        readClock();
        pools.values().forEach(pool -> pool.members().forEach(member -> member.agent.stop(nowMillis)));
        stoppedMark = journal.mark();
    }

    boolean safeToExit() {
        return journal.isDurable(stoppedMark)
                && batteries.values().stream().noneMatch(battery -> battery.awaitsRelease(nowMillis));
    }
}
