package tidewell.verification.node;

import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tidewell.verification.machine.Network;
import tidewell.verification.world.Check;
import tidewell.verification.world.Timeline;
import tools.jackson.databind.JsonNode;

/** Changes pools, units and schedules, one at a time, and holds every listing against what was confirmed. */
final class FleetDesk {
    private static final int MOST_POOLS = 3;
    private static final int LONG_KEEP_MILLIS = 300_000;
    private static final String SCHEDULE_OF = "the schedule of ";
    private static final long END_SECOND = second("2027-03-01T09:00Z");
    private static final long QUARTER_MICROS = second("2027-03-01T08:00Z") * 1_000_000 - Network.START_MICROS;
    /** Until the chore is done. */
    private static final Spell IN_HAND = new Spell(0, Books.NEVER);
    /** For an agent to dial again, learn its slot and report. */
    private static final long UNIT_SETTLES_MICROS = 10_000_000;

    private static final int MOST_HOMES = 26;
    private static final String NAMEPLATE = "discharge_kw=10 charge_kw=10 capacity_kwh=20";
    /** The two that pass say only that a change counts a little later. */
    private static final Pattern UNEXPECTED_WARNING = Pattern.compile(
            "warning: (?!pool \\S+ gets its shards once every node runs|[^|]* so it counts only from )");

    private final Town town;
    private final Timeline timeline;
    private final HomeFaults homeFaults;
    private final Consumer<Books> onNewPool;
    private final List<Consumer<Person>> menu = new ArrayList<>();
    /** By the name of a pool or unit, and then by column. */
    private final Map<String, Map<String, String>> confirmed = new TreeMap<>();
    /** When the desk was last at work on each. */
    private final Map<String, Long> touchedMicros = new TreeMap<>();

    FleetDesk(Town town, HomeFaults homeFaults, Consumer<Books> onNewPool) {
        this.homeFaults = homeFaults;
        this.town = town;
        this.onNewPool = onNewPool;
        timeline = town.timeline;
        List<Consumer<Person>> all = List.of(
                this::enrol,
                this::move,
                this::suspend,
                this::retire,
                this::sell,
                this::changeRow,
                this::split,
                this::resize,
                this::changeSettings,
                this::changeKeep,
                this::changeSign,
                this::award,
                this::trade,
                this::addPool);
        all.stream().filter(_ -> timeline.chance(0.4)).forEach(menu::add);
        menu.add(timeline.anyOf(all));
        if (town.inMarkets) {
            menu.addAll(List.of(this::bid, this::label));
        }
    }

    void found(Person person) {
        for (int pools = timeline.random().nextInt(1, MOST_POOLS); pools > 0; pools--) {
            Books books = create(person);
            if (timeline.chance(0.4)) {
                keep(person, books, LONG_KEEP_MILLIS);
            }
            if (timeline.chance(0.3)) {
                require(person.insist("pools set " + books.name + " shards=2"));
            }
            for (int units = timeline.random().nextInt(6, 10); units > 0; units--) {
                var _ = new Home(town, books.name);
            }
        }
        require(person.insist("units apply " + person.save("units.csv", unitsTable())));
    }

    void doAChore(Person person) {
        timeline.anyOf(menu).accept(person);
        var settled = new Spell(0, timeline.nowMicros() + UNIT_SETTLES_MICROS);
        town.homes.forEach(home -> Collections.replaceAll(home.troubles, IN_HAND, settled));
        if (timeline.chance(0.5)) {
            int node = town.nodes.any();
            checkListings(person, node);
            checkSchedules(person, node);
        }
    }

    /** Today's fleet, with every unit in service in the pool that its agent serves. */
    String unitsTable() {
        return town.homes.stream()
                .map(home -> home.name + "," + home.pool() + "," + home.maker() + "," + linkOf(home)
                        + ",10,10,20,active" + (timeline.limited ? "," + home.area() : "") + "\n")
                .collect(Collectors.joining(
                        "",
                        "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,standing"
                                + (timeline.limited ? ",area\n" : "\n"),
                        ""));
    }

    private static String linkOf(Home home) {
        return home.isDirect() ? "direct" : "cloud";
    }

    String poolsTable() {
        if (town.inMarkets) {
            return town.pools.values().stream()
                    .map(books -> "%s,%d,%s,%s\n"
                            .formatted(
                                    books.name, Books.SOLD_WATTS / 1_000, books.terms.market(), books.offtakePositive))
                    .collect(Collectors.joining("", "pool,sold_kw,market,offtake_positive\n", ""));
        }
        return town.pools.values().stream()
                .map(books -> books.name + "," + Books.SOLD_WATTS / 1_000 + "," + books.periodMillis + ","
                        + books.deadlineMillis + "," + books.offtakePositive + "\n")
                .collect(Collectors.joining("", "pool,sold_kw,period_ms,deadline_ms,offtake_positive\n", ""));
    }

    /** That table has every pool, and a row that names a market sets its band again. */
    private void expectMarketsBands() {
        confirmed.forEach((subject, values) -> {
            if (town.inMarkets && town.pools.containsKey(subject)) {
                values.put("band_pct", "" + town.books(subject).terms.mostBandPct());
            }
        });
    }

    /** A restore takes the fleet back to a backup from after then, and on to today's tables. */
    void forgetSince(long trueMicros) {
        confirmed.keySet().removeIf(subject -> touchedMicros.getOrDefault(subject, 0L) >= trueMicros);
        confirmed
                .values()
                .forEach(values -> values.keySet().removeAll(List.of("pool", "maker", "discharge_kw", "standing")));
        expectMarketsBands();
        if (town.nodes.ids().size() < 5) {
            // It warns that it has too few nodes for those.
            confirmed.values().forEach(values -> values.remove("replicas", "5"));
        }
        for (Home home : town.homes) {
            home.idleSinceMicros = Books.NEVER;
            home.dropOut();
            home.owner.reopen(trueMicros, timeline.nowMicros());
        }
        for (Books books : town.pools.values()) {
            books.keepMillis.reopen(trueMicros, timeline.nowMicros());
            books.scheduledWatts.reopen(trueMicros, timeline.nowMicros());
            books.scheduleRampMillis = Books.LONGEST_RAMP_MILLIS;
        }
    }

    /** Changes a column that nobody else does. */
    void tag(Person script) {
        town.count("changes by a script");
        script.ask("units change " + timeline.anyOf(town.homes).name + " tag_seen=t" + timeline.nowMillis());
        script.sleep(100);
    }

    void endSchedules() {
        for (Books books : town.pools.values()) {
            books.scheduledWatts.asked(0L, timeline.nowMicros());
            books.scheduledWatts.confirmed(timeline.nowMicros());
        }
    }

    /** So that any small target is followed, and runs out soon. */
    void tidyUp(Person person) {
        for (Books books : town.pools.values()) {
            set(person, books.name, "limit_to_award=false");
            keep(person, books, 8_000);
        }
    }

    private Books create(Person person) {
        var books = new Books(town, "p" + town.pools.size());
        town.pools.put(books.name, books);
        onNewPool.accept(books);
        if (town.inMarkets) {
            confirmed.values().forEach(values -> values.remove("band_pct"));
        }
        require(person.insist("pools apply " + person.save("pools.csv", poolsTable())));
        books.definedMicros = timeline.nowMicros();
        expectMarketsBands();
        confirmed(books.name)
                .putAll(Map.of("period_ms", "" + books.periodMillis, "deadline_ms", "" + books.deadlineMillis));
        int rampMillis = timeline.anyOf(List.of(0, 10_000, Books.LONGEST_RAMP_MILLIS));
        if (set(person, books.name, "schedule_ramp_ms=" + rampMillis)) {
            books.scheduleRampMillis = rampMillis;
        }
        return books;
    }

    private void addPool(Person person) {
        if (town.pools.size() < MOST_POOLS) {
            town.count("pools created under load");
            var _ = create(person);
        }
    }

    private void enrol(Person person) {
        if (town.homes.size() < MOST_HOMES) {
            putInService(person, new Home(town, town.anyPool()), "enrolments");
        }
    }

    private void putInService(Person person, Home home, String kind) {
        home.troubles.add(IN_HAND);
        home.idleSinceMicros = Books.NEVER;
        home.place();
        change(
                person,
                kind,
                home.name,
                "units enrol " + home.name + " pool=" + home.pool() + " maker=" + home.maker() + " link=" + linkOf(home)
                        + " " + NAMEPLATE + (home.area().isEmpty() ? "" : " area=" + home.area()),
                "pool=" + home.pool());
        confirmed(home.name).keySet().retainAll(List.of("pool"));
    }

    /** The maker starts the agent for the new pool at any time. */
    private void move(Person person) {
        Home home = takeAway(person);
        String pool = town.anyPool();
        if (!pool.equals(home.pool())
                && change(
                        person,
                        "moves of units",
                        home.name,
                        "units move " + home.name + " --to " + pool,
                        "pool=" + pool)) {
            confirmed(home.name).remove("standing");
            home.serve(pool);
            home.place();
        }
    }

    private void suspend(Person person) {
        Home home = takeAway(person);
        if (change(person, "suspensions", home.name, "units suspend " + home.name, "standing=suspended")) {
            idle(person, home);
            home.place();
            change(person, "resumptions", home.name, "units resume " + home.name, "standing=active");
        }
    }

    private void retire(Person person) {
        Home home = takeAway(person);
        confirmed(home.name).remove("pool");
        if (change(person, "retirements", home.name, "units retire " + home.name, "standing=retired")) {
            idle(person, home);
            putInService(person, home, "enrolments of a retired unit");
        }
    }

    private Home takeAway(Person person) {
        Home home = timeline.anyOf(town.homes);
        home.troubles.add(IN_HAND);
        homeFaults.keepFromItsPool(home);
        person.sleep(timeline.spread(1, 5_000));
        return home;
    }

    private void idle(Person person, Home home) {
        home.idleSinceMicros = timeline.nowMicros();
        checkListings(person, town.nodes.any());
        person.sleep(timeline.spread(100, 15_000));
        home.idleSinceMicros = Books.NEVER;
    }

    private void sell(Person person) {
        Home home = timeline.anyOf(town.homes);
        String owner = "o" + timeline.nowMillis();
        home.owner.asked(owner, timeline.nowMicros());
        if (change(person, "sales", home.name, "units change " + home.name + " owner=" + owner, "owner=" + owner)) {
            home.owner.confirmed(timeline.nowMicros());
        }
    }

    private void changeRow(Person person) {
        Home home = timeline.anyOf(town.homes);
        String value = home.isDirect() && timeline.chance(0.5)
                ? "maker=m" + timeline.random().nextInt(Home.MAKERS)
                : "discharge_kw=" + timeline.random().nextInt(8, 11);
        change(person, "changes of a row", home.name, "units change " + home.name + " " + value, value);
    }

    /** Under a standing target, nothing but the split itself makes the epochs that it needs. */
    private void split(Person person) {
        String pool = town.anyPool();
        if (timeline.chance(0.3)) {
            keep(person, town.books(pool), LONG_KEEP_MILLIS);
            town.books(pool).silentUntilMicros = timeline.nowMicros() + 120_000_000;
        }
        change(
                person,
                "splits",
                pool,
                "pools set " + pool + " shards=" + timeline.random().nextInt(2, 5),
                "");
    }

    private void resize(Person person) {
        set(person, town.anyPool(), "replicas=" + (town.nodes.ids().size() >= 5 && timeline.chance(0.6) ? 5 : 3));
    }

    private void changeSettings(Person person) {
        set(
                person,
                town.anyPool(),
                timeline.anyOf(List.of(
                        "band_pct=" + timeline.anyOf(List.of(Books.LEAST_BAND_PCT, Books.MOST_BAND_PCT)),
                        "ramp_down_ms=" + timeline.anyOf(List.of(0, 4_000, 8_000)),
                        "fence_ms=" + timeline.anyOf(List.of(800, 1_500, 2_500)))));
    }

    private void changeKeep(Person person) {
        keep(person, town.books(town.anyPool()), timeline.anyOf(List.of(8_000, 15_000, LONG_KEEP_MILLIS)));
    }

    private void keep(Person person, Books books, int millis) {
        books.keepMillis.asked(millis, timeline.nowMicros());
        if (set(person, books.name, "keep_target_ms=" + millis)) {
            books.keepMillis.confirmed(timeline.nowMicros());
        }
    }

    /** Only a restore can take a pool back to before its first target. */
    private void changeSign(Person person) {
        Books books = town.books(town.anyPool());
        long settledMicros = timeline.nowMicros() - 2_000_000;
        if (books.targets.stream().noneMatch(target -> target.acceptedMicros < settledMicros)) {
            return;
        }
        String command = "pools set " + books.name + " offtake_positive=" + !books.offtakePositive;
        Person.Result result = person.insist(command + " --dry-run");
        if (books.targets.stream()
                .anyMatch(target ->
                        target.acceptedMicros > books.lastLossMicros() && target.acceptedMicros < settledMicros)) {
            timeline.require(result.refused(), Check.FLEET, "a pool with a target would change its sign");
            town.count("refused changes of sign");
        }
    }

    private void award(Person person) {
        String pool = town.anyPool();
        town.books(pool).limitedMicros = Math.min(town.books(pool).limitedMicros, timeline.nowMicros());
        schedule(
                person,
                "awards",
                pool,
                "up_kw,down_kw",
                timeline.random().nextInt(31) + ".0," + timeline.random().nextInt(31) + ".0");
        set(person, pool, "limit_to_award=" + timeline.chance(0.7));
    }

    private void bid(Person person) {
        Books books = town.books(town.anyPool());
        books.limitedMicros = Math.min(books.limitedMicros, timeline.nowMicros());
        int[] kw = timeline.random().ints(3, 1, 11).toArray();
        String table = IntStream.range(0, kw.length)
                .mapToObj(
                        i -> "%s,2027-03-01T08:00Z,2027-03-01T09:00Z,b%d,0.%03d,0.01\n".formatted(books.name, i, kw[i]))
                .collect(Collectors.joining("", "pool,from,until,bid,up_mw,down_mw\n", ""));
        change(
                person,
                "awards of several bids",
                SCHEDULE_OF + books.name,
                "schedule apply " + person.save("bids.csv", table),
                "down_kw=30 up_kw=" + IntStream.of(kw).sum());
    }

    private void label(Person person) {
        Home home = timeline.anyOf(town.homes);
        String value = timeline.anyOf(List.of("connection_id", "tag_feeder")) + "=x"
                + timeline.random().nextInt(3);
        change(person, "changes of a label", home.name, "units change " + home.name + " " + value, value);
    }

    private void trade(Person person) {
        Books books = town.books(town.anyPool());
        books.scheduledMicros = Math.min(books.scheduledMicros, timeline.nowMicros());
        int kw = timeline.random().nextInt(-10, 11);
        books.scheduledWatts.asked(kw * 1_000L, timeline.nowMicros());
        if (schedule(person, "trades", books.name, "scheduled_kw", String.valueOf(kw))) {
            books.scheduledWatts.confirmed(Math.max(timeline.nowMicros(), QUARTER_MICROS)
                    + books.scheduleRampMillis * 1_000L
                    + Books.CLOCKS_APART_MICROS);
        }
    }

    private boolean schedule(Person person, String kind, String pool, String columns, String values) {
        String from = timeline.anyOf(List.of("07:45", "08:00"));
        String table = "pool,from,until," + columns + "\n" + pool + ",2027-03-01T" + from + "Z,2027-03-01T09:00Z,"
                + values + "\n";
        timeline.tell("the schedule is " + table.strip().replace("\n", " | "));
        String[] cells = values.split(",", -1);
        String[] names = columns.split(",", -1);
        String wanted = IntStream.range(0, names.length)
                .mapToObj(i -> names[i] + "=" + cells[i])
                .collect(Collectors.joining(" "));
        return change(person, kind, SCHEDULE_OF + pool, "schedule apply " + person.save("schedule.csv", table), wanted);
    }

    private boolean set(Person person, String pool, String values) {
        return change(person, "changes of settings", pool, "pools set " + pool + " " + values, values);
    }

    /** Awards are compared after they are stored, which takes nodes that answer. In a calm that may not fail. */
    private String withoutLostComparison(String text, long askedMicros) {
        return town.wasCalm(askedMicros, timeline.nowMicros())
                ? text
                : text.replace("warning: the awards were not compared with the offers: ", "");
    }

    /** A refusal changes nothing. But after an attempt that may have taken effect unseen, it leaves these values unknown. */
    private boolean change(Person person, String kind, String subject, String command, String values) {
        touchedMicros.put(subject, Books.NEVER);
        long askedMicros = timeline.nowMicros();
        Person.Result first = person.ask(command);
        Person.Result last = person.insistAfter(first, command);
        boolean done = last.done();
        timeline.require(
                !done
                        || !UNEXPECTED_WARNING
                                .matcher(withoutLostComparison(last.text(), askedMicros))
                                .find(),
                Check.FLEET,
                "`%s` was done only with a warning: %s",
                command,
                last.text());
        touchedMicros.put(subject, timeline.nowMicros());
        town.count(done ? kind : "changes refused");
        if (first.refused()) {
            return false;
        }
        for (String value : values.isEmpty() ? List.<String>of() : List.of(values.split(" ", -1))) {
            String[] pair = value.split("=", 2);
            confirmed(subject).compute(pair[0], (_, _) -> done ? pair[1] : null);
        }
        return done;
    }

    private Map<String, String> confirmed(String subject) {
        return confirmed.computeIfAbsent(subject, _ -> new TreeMap<>());
    }

    private void require(Person.Result result) {
        timeline.require(result.done(), Check.FLEET, "a sound table was refused: %s", result.text());
    }

    /** Says whether the node gave them all. */
    boolean checkListingsAtRest(Person person, int node) {
        return checkListings(person, node, false);
    }

    private void checkListings(Person person, int node) {
        checkListings(person, node, town.pools.size() > 1);
    }

    private boolean checkListings(Person person, int node, boolean unitsMayMove) {
        var rows = new TreeMap<String, JsonNode>();
        var pools = person.getJson(node, "/v1/pools");
        if (pools.isEmpty()) {
            return false;
        }
        for (JsonNode pool : pools.get().path("pools")) {
            rows.put(pool.path("pool").asString(), pool);
        }
        for (String pool : List.copyOf(rows.keySet())) {
            var units = person.getJson(node, "/v1/pools/" + pool + "/units");
            if (units.isEmpty()) {
                return false;
            }
            units.get()
                    .path("units")
                    .valueStream()
                    .filter(unit -> !unit.path("superseded").asBoolean())
                    .forEach(unit -> rows.put(unit.path("unit").asString(), unit));
        }
        town.count("listings");
        confirmed.forEach((subject, values) -> values.forEach((column, value) -> {
            if (subject.startsWith(SCHEDULE_OF)) {
                return;
            }
            JsonNode row = rows.get(subject);
            // A unit that arrives while the pools are listed in turn may be in none of them.
            boolean shown = row == null
                    ? unitsMayMove && !town.pools.containsKey(subject) && values.containsKey("pool")
                    : shows(row, column, value);
            timeline.require(
                    shown,
                    Check.FLEET,
                    "%s=%s of %s was confirmed, and node %d lists %s",
                    column,
                    value,
                    subject,
                    node,
                    String.valueOf(row));
        }));
        return true;
    }

    /** Says whether the node gave them. */
    boolean checkSchedules(Person person, int node) {
        Optional<JsonNode> listing = person.getJson(node, "/v1/schedule");
        listing.ifPresent(all -> town.pools.keySet().forEach(pool -> checkSchedule(pool, node, all)));
        return listing.isPresent();
    }

    /** At each second from now on. Every row of the desk's covers eight to nine o'clock, and one of zero may be left out. */
    private void checkSchedule(String pool, int node, JsonNode all) {
        long nowSecond = Math.ceilDiv(Network.START_MICROS + Math.max(timeline.nowMicros(), QUARTER_MICROS), 1_000_000);
        confirmed(SCHEDULE_OF + pool).forEach((column, value) -> {
            var listedKw = new TreeMap<Long, Double>();
            for (JsonNode row : all.path("schedule")) {
                if (row.path("pool").asString().equals(pool) && row.hasNonNull(column)) {
                    LongStream.range(
                                    second(row.path("from").asString()),
                                    second(row.path("until").asString()))
                            .forEach(second ->
                                    listedKw.merge(second, row.path(column).asDouble(), Double::sum));
                }
            }
            timeline.require(
                    LongStream.range(nowSecond, END_SECOND)
                                    .allMatch(second -> listedKw.getOrDefault(second, 0.0) == Double.parseDouble(value))
                            && listedKw.tailMap(END_SECOND).values().stream().allMatch(kw -> kw == 0),
                    Check.FLEET,
                    "%s=%s of %s was confirmed, and node %d lists %s",
                    column,
                    value,
                    pool,
                    node,
                    all);
        });
    }

    private static long second(String time) {
        return OffsetDateTime.parse(time).toEpochSecond();
    }

    private static boolean shows(JsonNode row, String column, String value) {
        if (row.hasNonNull("moving_to") && (column.equals("pool") || column.equals("standing"))) {
            return column.equals("standing")
                    ? !value.equals("retired")
                    : row.path("moving_to").asString().equals(value);
        }
        JsonNode cell = (row.has(column) ? row : row.path("labels")).path(column);
        return cell.isNumber()
                ? cell.asDouble() == Double.parseDouble(value)
                : cell.asString("").equals(value);
    }
}
