package tidewell.gateway;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.gateway.api.Api;
import tidewell.gateway.api.MakerFile;
import tidewell.gateway.journal.SharedJournal;
import tidewell.gateway.journal.Store;
import tidewell.link.Links;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;
import tidewell.protocol.unit.ShardHolders;
import tidewell.protocol.unit.Welcome;

/** A gateway in virtual time, with its maker's cloud, a node and a disk. Unit {@code uN} is battery {@code bN}, in slot N. */
final class World implements Api, Links, Store {
    static final String[] NO_TIMER = {"timer_s: 15\n", "", ", \"seconds\": ${duration_s}", ""};
    static final String[] ONE_BY_ONE = {
        "batch: 1000", "batch: 1", "requests_per_minute: 3000", "requests_per_minute: 1200"
    };
    static final String[] READ_ALONE = {"/v1/batteries?cursor=${cursor}", "/v1/batteries/${id}", "  next: /next\n", ""};
    static final Optional<Answer> DOWN = Optional.of(new Answer.Failed("status 500"));

    /** As a fault, it confirms a write that no battery gets. */
    static final Optional<Answer> TAKEN = Optional.of(new Answer.Done(List.of(), Optional.empty(), Set.of()));

    record Request(long millis, List<Order> orders) {}

    private record Event(long millis, long number, Runnable action) {}

    static final class Battery {
        int watts;
        long untilMillis;
        double joules;
        int inFlight;
        boolean offline;

        /** Those that reached it. */
        final List<Request> writes = new ArrayList<>();

        /** Its power from each time on, as far back as a reading can be. */
        final NavigableMap<Long, Integer> past = new TreeMap<>();
    }

    final List<Battery> batteries = new ArrayList<>();
    final List<Request> requests = new ArrayList<>();
    final List<String> complaints = new ArrayList<>();
    final Map<Integer, Report> reports = new HashMap<>();
    final Map<String, Map<Integer, Map<Long, DeliveryRecord>>> records = new HashMap<>();
    final Random chance = new Random(1);
    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::millis).thenComparingLong(Event::number));
    private final List<byte[]> stored = new ArrayList<>();

    long nowMillis = 1_000_000;
    long token = 1;
    int ownWatts;
    long answerMillis = 100;
    long readingAgeMillis;
    long syncMillis = 5;
    boolean diskFull;
    boolean givesReceipts;
    int mostInFlight;
    long lastBatchMillis;

    /** From a write until the battery has it. */
    LongSupplier arrivalMillis = () -> 50;

    /** Gives an answer in place of doing what is asked. A reading has no orders. */
    Function<List<Order>, Optional<Answer>> fault = _ -> Optional.empty();

    Function<Page, Optional<Answer>> pageFault = _ -> Optional.empty();

    Optional<Gateway> gateway = Optional.empty();
    private long timerMillis = Long.MAX_VALUE / 2;
    private long epoch;
    private long number;
    private int boot;

    World(int count) {
        Stream.generate(Battery::new).limit(count).forEach(batteries::add);
    }

    /** The example's file, with each first text replaced by the one after it. */
    static MakerFile maker(Path folder, String... changes) throws IOException {
        String text = Files.readString(Path.of("../../examples/gateway/maker.yaml"));
        for (int i = 0; i < changes.length; i += 2) {
            if (!text.contains(changes[i])) {
                throw new IllegalArgumentException(changes[i]);
            }
            text = text.replace(changes[i], changes[i + 1]);
        }
        return MakerFile.read(Files.writeString(folder.resolve("maker.yaml"), text));
    }

    static String[] with(String[] changes, String... more) {
        return Stream.concat(Stream.of(changes), Stream.of(more)).toArray(String[]::new);
    }

    /** As after a crash, if one runs. */
    void start(MakerFile maker, String pool, int units) throws IOException {
        boot++;
        Integer seconds = maker.settings().timerSeconds();
        timerMillis = seconds == null ? Long.MAX_VALUE / 2 : 1_000L * seconds;
        List<UnitRow> rows = IntStream.range(0, units)
                .mapToObj(i -> new UnitRow("u" + i, pool, "b" + i, 5_000, 5_000))
                .toList();
        var journal = new SharedJournal(
                this, write -> inThisBoot(syncMillis, write), Runnable::run, () -> nowMillis, complaints::add);
        gateway = Optional.of(new Gateway(
                maker,
                rows,
                List.of("node:1"),
                new Gateway.Parts(this, _ -> this, journal, () -> nowMillis, chance, complaints::add)));
    }

    void kill() {
        boot++;
        gateway = Optional.empty();
    }

    private void after(long millis, Runnable action) {
        events.add(new Event(nowMillis + millis, number++, action));
    }

    private void inThisBoot(long millis, Runnable action) {
        int ofBoot = boot;
        after(millis, () -> {
            if (boot == ofBoot) {
                action.run();
            }
        });
    }

    void pass(long millis) {
        for (long passed = 0; passed < millis; passed += Gateway.TICK_MILLIS) {
            nowMillis += Gateway.TICK_MILLIS;
            batteries.forEach(
                    battery -> battery.joules += (double) (watts(battery) - ownWatts) * Gateway.TICK_MILLIS / 1_000);
            while (!events.isEmpty() && events.element().millis() <= nowMillis) {
                events.remove().action().run();
            }
            batteries.forEach(this::remember);
            gateway.ifPresent(Gateway::tick);
        }
    }

    private void remember(Battery battery) {
        if (battery.past.isEmpty() || battery.past.lastEntry().getValue() != watts(battery)) {
            battery.past.put(nowMillis, watts(battery));
        }
    }

    private Reading reading(int index) {
        Battery battery = batteries.get(index);
        Map.Entry<Long, Integer> past = battery.past.floorEntry(nowMillis - readingAgeMillis);
        double watts = battery.offline ? Double.NaN : past == null ? ownWatts : past.getValue();
        return new Reading("b" + index, watts, ownWatts, 50, Double.NaN, Double.NaN, false);
    }

    int watts(Battery battery) {
        return nowMillis < battery.untilMillis ? battery.watts : ownWatts;
    }

    List<Integer> watts() {
        return batteries.stream().map(this::watts).toList();
    }

    Report report(int slot) {
        return Objects.requireNonNull(reports.get(slot));
    }

    Collection<DeliveryRecord> records(String pool, int slot) {
        return records.getOrDefault(pool, Map.of()).getOrDefault(slot, Map.of()).values();
    }

    List<Order> orders() {
        return requests.stream().flatMap(request -> request.orders().stream()).toList();
    }

    /** To the units from the first slot up to the last, which is left out. */
    void command(int first, int last, int watts, int holdMillis) {
        var commands = Commands.newBuilder().setToken(token).setEpoch(++epoch);
        IntStream.range(first, last)
                .forEach(slot -> commands.addCommands(Command.newBuilder()
                        .setSlot(slot)
                        .setBootId(report(slot).getBootId())
                        .setApplyByMs(nowMillis + 500)
                        .setStoredEpoch(
                                givesReceipts
                                        ? records("north", slot).stream()
                                                .mapToLong(DeliveryRecord::getEpoch)
                                                .max()
                                                .orElse(0)
                                        : 0)
                        .setSetpointW(watts)
                        .setHoldMs(holdMillis)));
        gateway.orElseThrow()
                .received("north", Downlink.newBuilder().setCommands(commands).build());
    }

    void keepAlive(int slot, long keptEpoch) {
        var commands = Commands.newBuilder()
                .setToken(token)
                .setEpoch(++epoch)
                .addCommands(Command.newBuilder()
                        .setSlot(slot)
                        .setBootId(report(slot).getBootId())
                        .setApplyByMs(nowMillis + 500)
                        .setKeepsEpoch(keptEpoch)
                        .setLeaseMs(3_000));
        gateway.orElseThrow()
                .received("north", Downlink.newBuilder().setCommands(commands).build());
    }

    /** A command to all every 2 s. */
    void keep(int watts, long millis) {
        for (long passed = 0; passed < millis; passed += 2_000) {
            command(0, batteries.size(), watts, 4_000);
            pass(2_000);
        }
    }

    @Override
    public boolean isReady() {
        return true;
    }

    /** In pages of 50, after an empty one, unless it names a battery. */
    @Override
    public void read(Page page, Consumer<Answer> then) {
        requests.add(new Request(nowMillis, List.of()));
        int end = Math.min(50 * (page.number() - 1), batteries.size());
        List<Reading> readings = IntStream.range(Math.max(0, 50 * (page.number() - 2)), end)
                .mapToObj(this::reading)
                .toList();
        Optional<Page> next =
                Optional.of(new Page("", page.number() + 1, "more")).filter(_ -> end < batteries.size());
        Answer done = page.id().isEmpty()
                ? new Answer.Done(readings, next, Set.of())
                : new Answer.Done(List.of(reading(index(page.id()))), Optional.empty(), Set.of());
        Answer answer = fault.apply(List.of()).or(() -> pageFault.apply(page)).orElse(done);
        inThisBoot(answerMillis, () -> then.accept(answer));
    }

    static int index(String id) {
        return Integer.parseInt(id.substring(1));
    }

    @Override
    public void write(List<Order> orders, long sendByMillis, Consumer<Answer> done) {
        requests.add(new Request(nowMillis, orders));
        Optional<Answer> failure = fault.apply(orders);
        for (Order order : orders) {
            Battery battery = batteries.get(index(order.id()));
            mostInFlight = Math.max(mostInFlight, ++battery.inFlight);
            after(answerMillis, () -> battery.inFlight--);
            if (!battery.offline && failure.map(answer -> acts(answer, order)).orElse(true)) {
                battery.writes.add(new Request(nowMillis, List.of(order)));
                after(arrivalMillis.getAsLong(), () -> {
                    battery.watts = order.powerWatts();
                    battery.untilMillis = order.isRelease() ? 0 : nowMillis + timerMillis;
                });
            }
        }
        inThisBoot(
                answerMillis,
                () -> done.accept(failure.orElse(new Answer.Done(List.of(), Optional.empty(), Set.of()))));
    }

    private static boolean acts(Answer answer, Order order) {
        return answer instanceof Answer.Done done
                ? !done.failedIds().isEmpty() && !done.failedIds().contains(order.id())
                : answer.equals(new Answer.Failed("it acted"));
    }

    @Override
    public void keep(Collection<String> wanted, long millis) {}

    @Override
    public boolean isUp(String address) {
        return true;
    }

    @Override
    public void hello(Collection<String> addresses, String pool, Hello hello) {
        var welcome = Welcome.newBuilder().setLayoutVersion(1);
        IntStream.range(0, 3)
                .forEach(_ -> welcome.addShards(ShardHolders.newBuilder().addAddresses("node:1")));
        hello.getUnitsList()
                .forEach(unit -> welcome.addUnits(
                        Admission.newBuilder().setUnit(unit).setSlot(Integer.parseInt(unit.substring(1)))));
        inThisBoot(
                10,
                () -> gateway.orElseThrow()
                        .received(
                                pool, Downlink.newBuilder().setWelcome(welcome).build()));
    }

    @Override
    public void report(Collection<String> addresses, String pool, Reports batch) {
        lastBatchMillis = nowMillis;
        for (Report report : batch.getReportsList()) {
            if (report.getSlot() % 3 != batch.getShard()) {
                throw new AssertionError("slot " + report.getSlot() + " is not of bucket " + batch.getShard());
            }
            reports.put(report.getSlot(), report);
            report.getRecordsList()
                    .forEach(record -> records.computeIfAbsent(pool, _ -> new HashMap<>())
                            .computeIfAbsent(report.getSlot(), _ -> new TreeMap<>())
                            .put(record.getEpoch(), record));
        }
    }

    @Override
    public List<byte[]> read() {
        return List.copyOf(stored);
    }

    @Override
    public void append(byte[] batch) throws IOException {
        if (diskFull) {
            throw new IOException("no space left");
        }
        stored.add(batch);
    }

    @Override
    public void replace(byte[] batch) throws IOException {
        append(batch);
        stored.subList(0, stored.size() - 1).clear();
    }
}
